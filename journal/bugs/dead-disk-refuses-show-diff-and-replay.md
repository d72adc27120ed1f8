# With one dead disk, `show`, `diff`, `replay` and `cat` refused every live room

Status: fixed

**Found by** a model tester of the fixes to the cluster.

**How it showed.** One node's file system gave EIO, and the node stayed up. After its peers' next expiry those commands exited 3 with "lacks positions 1-202 (expired)", 40 times of 40, while `bisect` answered.

**Cause.** A reader [stops counting on such a node](one-dead-disk-refuses-every-live-room.md) once a read has failed. So a new process's first head began where only that node had records, and the start moved under its first read. Only a verdict and an export begin again then.

**Fix.** Before it gives a head, a client reads the checkpoint and the first record of a log that one node alone keeps. So the head already begins where the others' copies do, for every reader.

**Test.** `TestANodeWhoseDiskHasDiedHoldsUpNoVerdict` in `internal/capture/node`, which now also walks a log from a new client's first head.

**Cost.** Nodes expire at different moments, so in a room that is older than the retention most commands make those two calls. A lasting client makes them once a minute for each node. If that node's disk hangs, also a command that reads only heads waits some seconds.

**What failed on the way.** On paper, having each command begin again. There are eight such readers, and some have printed by then.
