# A drained node and one failure stopped expiry

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** With one of four nodes drained and off, one failure stopped all expiry, and the dead node couldn't be replaced.

**Cause.** A node that holds nothing counted towards the majority.

**Fix.** From level 2 a `leaving` node only breaks ties, while three others are active.

**Test.** `TestALeavingNodeOnlyBreaksTies`. The tester's script no longer shows the bug.

**Cost.** Two drained nodes and one of three active ones can no longer change the map.
