# After a drift, a replica's true state hash was not found

**Found by.** A model tester of the on-call engineer's commands.

**How it showed.** `bisect --hash` called a true page a wrong call.

**Cause.** Only the running hash was searched, and that misses a drift for good.

**Fix.** A hash that isn't found is sought again along the lineages, with the sum corrected wherever a key is not found as it was left.

**Test.** `internal/cli/bounds_test.go`, `TestAStateHashIsFoundAfterADrift`. It failed without the fix, and the find's script now passes.

**Cost.** A mistyped hash reads the lineages twice.

**What failed on the way.** A state from between a drift and the first record that shows it is still not found. No record says when the change came, and its lineage up to there holds no trace of it.
