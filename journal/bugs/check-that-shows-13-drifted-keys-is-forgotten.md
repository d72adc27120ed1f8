# A check that shows 13 drifted keys is forgotten

**Found by.** A model tester of the verdicts.

**How it showed.** A drift that a check's hash showed lost its rank, and a later event was named.

**Cause.** Only 12 later finds were kept to account for the hash.

**Fix.** All are kept. Past 12, their sum is tried.

**Test.** `TestAHashKeepsItsRankHoweverManyKeysDrifted` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** Past 12 finds, subsets of them are still not searched.
