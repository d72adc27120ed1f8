# An emptied, drained node made one disk's loss a gap

**Found by** a model tester of the fixes, on real processes.

**How it showed.** Healthy rooms were refused after a drained node and one other started empty.

**Cause.** The drained one took itself for a holder of records.

**Fix.** A node that takes no records notes no loss.

**Test.** `TestAnEmptiedNodeThatHeldNothingMakesNoLossAGap`.

**Cost.** None is known.
