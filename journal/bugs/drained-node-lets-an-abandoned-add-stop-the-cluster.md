# An abandoned addition stops a cluster beside a drained node

**Found by.** A model tester of the fixes to nodes.

**How it showed.** With a drained node off and one dead, `admin issue` completed an interrupted `add`. Nothing could then be saved or changed.

**Cause.** A move under which the silent nodes may have saved was completed, whatever that left.

**Fix.** Another command completes no move of which the nodes that answer are no quorum. It is refused.

**Test.** `TestAnotherCommandCompletesNoMoveThatWouldLeaveNoQuorum`, seen to fail without the fix.

**Cost.** No other change is made until a node returns, or the move's own command is run again.
