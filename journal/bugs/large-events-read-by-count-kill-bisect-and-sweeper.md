# A few thousand events of 1 MB were all held at once

**Found by.** A model tester of limits and bad input.

**How it showed.** `bisect` and the sweeper ran out of memory.

**Cause.** Reads, and the rounds of the pass, were sized in records.

**Fix.** A read stops after 32 MiB of decoded records, which a block's header tells beforehand. The cache, scans and `verify` go on from there. A lane's round ends after 16 MiB.

**Test.** `internal/cli/heavy_test.go`, `TestLargeEventsAreReadAndJudgedAFewAtATime`. It failed without the fix, and the find's script now passes.

**Cost.** More round trips, for large records only.

**What failed on the way.** Nothing.
