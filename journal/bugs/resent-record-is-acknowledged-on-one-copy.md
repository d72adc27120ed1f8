# Records that were sent again were acknowledged on one copy

**Found by** a model tester of the journal's suspicions (H2).

**How it showed.** Positions 11 to 20 had reached one node, unacknowledged, and the log had gone on at 21. Given again, they
were acknowledged while that node alone had them, and went with its disk.

**Cause.** A comparison called a record the same if any node held it, and the recorder took that for saved.
Only a log's tail was copied to a second node, at the opening.

**Fix.** The node that compares copies each position that it calls the same to a second node or zone first, by the function that
secures tails. It is in the nodes, so recorders of earlier releases gain it, at any level.

**Test.** `TestARepeatIsAcknowledgedOnlyOnceTwoNodesHoldIt`. With two rooms it failed two runs of three without the fix, and it now has six.

**Cost.** A repeat waits for that copy, and so for a second node with room.

**What failed on the way.** With one recorder for all rooms the test passed without the fix, since one node opened them all.
