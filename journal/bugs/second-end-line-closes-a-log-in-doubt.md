# A second `end` line closed a log that had lost its last line

Status: fixed

**Found by** a model tester of the fixes to the cluster.

**How it showed.** Live input had a torn line, a repeat of a log's last saved position, and two `end` lines for that log. After the first the room was `unflushed`. After the second `bisect` agreed, though the torn line held a split. A log whose lines were dropped after a conflict was closed in the same way.

**Cause.** A doubt belonged to one run. `record` can't tell whether a position is new, so it left that to the recorder and forgot the log at its `end`. The next line began a run with no doubt, which concluded the one that was left open. For a line that names no log, [an earlier fix](end-after-a-broken-line-leaves-a-log-closed.md) had opened this way.

**Fix.** The recorder keeps the doubt for the log. Each later run of it begins in doubt, until one goes past all that the log had. A run of live input that ends while it drops its lines, or stands at expired positions, leaves such a doubt too.

**Test.** `TestALogThatOneEndLineLeavesOpenIsNotClosedByTheNext` in `internal/cli`.

**Cost.** A recorder keeps the names of the logs that it has left in doubt. Only a new position, or another `record`, closes those.

**What failed on the way.** On paper, keeping the doubt in `record`'s table of logs. It never learns that a doubt is over, so after one broken line any room that was loaded again and got no event would have stayed open.
