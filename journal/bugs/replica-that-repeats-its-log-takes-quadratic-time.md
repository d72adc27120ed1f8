# A replica that repeats its log takes quadratic time

**Found by.** A model tester of the verdicts.

**How it showed.** A replica applied its log again, over many keys, and `bisect` took time by their square.

**Cause.** The steps were searched once for each key.

**Fix.** They are looked up by key.

**Test.** `TestFaultsOnManyKeysTakeLinearTime` in `internal/debug/verdict`. It compares processor time at two sizes. It fails on the old code, and the find's script now passes.
