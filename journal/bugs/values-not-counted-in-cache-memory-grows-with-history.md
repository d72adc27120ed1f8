# With large values, a reader's memory grew with the history

**Found by.** A model tester of limits and bad input.

**How it showed.** `bisect`, `replay` and the sweeper ran out of memory on a healthy room with values of 10 KB.

**Cause.** The cache weighed a record by its payload alone.

**Fix.** `block.Weight` counts all of a record.

**Test.** `internal/debug/timeline/weight_test.go`, `TestTheCacheCountsValues`. It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
