# An empty node confirmed a restore

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** All nodes were restored, and one that the backup lacked began empty. Records expired by the backup's retention.

**Cause.** It passed for a new node, and its word ended the others' doubt.

**Fix.** One peer [no longer suffices](stale-peer-confirms-a-backups-retention.md). And a node with no past takes on the doubt of any peer that it hears before it joins.

**Test.** `TestEmptyNodesThatWereAddedSinceABackupConfirmNoMap`. It fails without the fix, and the tester's script no longer shows the bug.

**Cost.** None is known.
