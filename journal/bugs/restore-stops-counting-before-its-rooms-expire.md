# A restore stopped counting before its rooms had expired

**Found by** a model tester of the operator's tools, by reading. A test then showed it.

**How it showed.** All nodes were restored, which lost a split. `admin confirm` came over a retention and a day later, and `bisect` agreed on the records that had yet to expire.

**Cause.** The note ended by the wall clock, and expiry had been held up.

**Fix.** It also stands in each room that keeps records from before it.

**Test.** `TestARestoreCountsForAsLongAsARoomKeepsOlderRecords` in `internal/capture/node`. It fails without the fix.

**Cost.** None.
