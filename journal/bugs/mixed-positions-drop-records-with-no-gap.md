# An event that `Append` turned down for its position left no gap

**Found by:** a model tester who followed up leads in capture

**How it showed:** A healthy replica was named for skipping it, or a split got `agree`.

**Cause:** `accept` returned before it took a number.

**Fix:** Such an event is `ErrInvalid`, and uses up the next position.

**Test:** `TestAnEventWithAWrongPositionLeavesAGap` in `recorder`.

**Cost:** None.

**What failed on the way:** Nothing.
