# A drained node was no spare after a removal

**Found by.** A model tester of the fixes to membership.

**How it showed.** With two active nodes and a drained one, one failure stopped all saving.

**Cause.** [A fix](drained-node-that-is-off-counts-as-a-failure.md) chose its state only when it was drained.

**Fix.** Every change that leaves fewer active nodes chooses it again.

**Test.** `TestADrainedNodeIsASpareAgainWhenTwoAreLeftActive`. It failed without the fix, and the script now passes.

**Cost.** None.
