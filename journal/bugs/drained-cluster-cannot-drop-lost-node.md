# A drained cluster of three couldn't drop a lost node

**Found by:** a model tester of the operator's tools

**How it showed:** `remove --lost` wanted another active node, and `activate` waited for the lost one.

**Cause:** Undoing a drain waited like any other move.

**Fix:** A change that only activates nodes waits for nothing, and `remove --lost` says to make it first.

**Test:** `TestADrainIsUndoneThoughANodeIsLost` in `internal/cluster/membership`.

**Cost:** None.

**What failed on the way:** Nothing.
