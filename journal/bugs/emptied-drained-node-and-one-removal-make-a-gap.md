# An emptied, drained node and one removal made a gap

**Found by** a model tester of the fixes, on real processes.

**How it showed.** After `remove --lost` of one node, every healthy closed room was refused as `gap`.

**Cause.** An emptied node counted itself among the lost, though it had been drained.

**Fix.** Only a node that takes records counts, as after a restore.

**Test.** `TestAnEmptiedNodeThatHeldNothingMakesNoRemovalAGap`, which failed without the fix.

**Cost.** None.
