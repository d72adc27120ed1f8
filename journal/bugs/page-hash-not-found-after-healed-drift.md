# After a drift, a replica's true state hash was not found

**Found by.** A model tester of the on-call engineer's commands.

**How it showed.** `bisect --hash` called a true page a wrong call.

**Cause.** Only the running hash was searched, and that misses a drift for good.

**Fix.** A hash that isn't found is sought again along the lineages, with the sum corrected wherever a key is not found as it was left. A state from before the record that shows its drift takes one more reading, and the drift is then proved at that record.

**Test.** `internal/cli/bounds_test.go`, `TestAStateHashIsFoundAfterADrift`. It failed without the fix, and the find's script now passes.

**Cost.** A mistyped hash reads the lineages up to three times.

**What failed on the way.** A state is still not found if no record ever shows its drift, or if it has two that different later records show.
