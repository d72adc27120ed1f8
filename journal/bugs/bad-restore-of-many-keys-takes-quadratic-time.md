# A bad restore of many keys takes quadratic time

**Found by.** A model tester of the verdicts.

**How it showed.** A restore or check that was wrong on many keys kept `bisect` busy for minutes in a room of 1,500 events.

**Cause.** Lists were searched once for each key.

**Fix.** They are maps and sets.

**Test.** `TestFaultsOnManyKeysTakeLinearTime` in `internal/debug/verdict`. It compares processor time at two sizes. It fails on the old code, and the find's script now passes.

**What failed on the way.** Two more such loops showed only when tied events followed the restore: 25 s for 30,000 keys, and now under 3. That shape has no test.
