# Removing a dead node beside a drained one stopped everything

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** With a drained node switched off, `remove --lost` of a dead one stopped all saving and every answer.

**Cause.** After a loss the nodes settle only once they have heard all the others.

**Fix.** That removal is refused, and says to start the drained node or to name it too.

**Test.** `TestALossThatWouldWaitForAnAbsentNodeTakesThatOneOutToo`. It fails without the fix, and the tester's script no longer shows the bug.

**Cost.** An absent node has to go with the lost one, or come back first.
