# One node whose disk had died got every live room refused

Status: fixed

**Found by:** a model tester of the operator's tools

**How it showed:** In a cluster older than its retention, one node's file system gave EIO for everything. After its peers' next expiry every live room was `unavailable`, and no split was listed, until the node was killed.

**Cause:** Such a node answers from memory and expires nothing. Readers get as much as any node says that it has, so each log began at a checkpoint that only this one had, and couldn't read. A disk that hangs did the same.

**Fix:** A reader that has twice failed to get what one node alone keeps at the start of a log, while all nodes answer, stops counting on that node for such records for a minute. The log then begins where it would if the node were down.

**Test:** `TestANodeWhoseDiskHasDiedHoldsUpNoVerdict` in `internal/capture/node`, with a disk that fails and one that hangs.

**Cost:** Each new process pays for the failed reads, and a lasting one once a minute: some seconds if the disk hangs. For that minute it doesn't see the node's oldest records, even if the disk has recovered.

**What failed on the way:** On paper, a node that gives no head once it can't read its index. It can't know that of a disk that hangs.
