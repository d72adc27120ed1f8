# If a room's nodes are killed just after a post, the next restart of the sweeper posts the split again

Status: fixed, with a residue

**Found by.** A model tester of the connectors.

**How it showed.** After all nodes were killed, the next restart of a sweeper posted its splits again.

**Cause.** Nodes acknowledge marks before they are durable, and the sweeper looked at the stored ledger only for a new incident.

**Fix.** Each visit to a room with incidents reads the ledger, and writes it again if it lacks anything. A node's restart brings such a visit, and a sweeper that loses a room sees to its ledger first.

**Test.** `internal/debug/sweep/faults_test.go`, `TestALedgerThatTheNodesLoseIsWrittenAgain`. It failed without the fix, and the find's script now passes.

**Cost.** One small read for each such visit.

**What failed on the way.** With two sweepers, rooms changed hands as the nodes returned, before that visit: a tester of the fix saw 37 of 282 splits posted twice. Hence the step at a handover, with `TestALostLedgerIsWrittenAgainAlsoIfItsRoomChangesHands`.

**What is left.** The ledger is still not durable when it is acknowledged, so the repair is a race. With two sweepers and all five nodes killed every few seconds, 65 of 327 splits were still posted more than once, and none was missed. The step at a handover did not lower that. The fix left to try is for nodes to sync this one mark before they answer. `TestOpenBugAPostIsNotRepeatedAfterAllNodesAreKilled` in `internal/cluster/launch` shows it.
