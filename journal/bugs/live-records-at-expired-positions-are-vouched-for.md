# Live `record` vouched for a log whose records it dropped as expired

**Found by:** a model tester of the fixes to logs

**How it showed:** A room had started over under its name. No error came, and `bisect` agreed over a split in the dropped records.

**Cause:** The error waited for a flush, which live input never makes, and the log counted as up to date.

**Fix:** A run whose last record was dropped short of the log's end holds back the vouch, and can't close. The error comes after 5 s at most.

**Test:** `TestALogThatStartsOverInItsExpiredPartIsNotVouchedFor` in `recorder`.

**Cost:** The recorder's other rooms in that partition are `unflushed` meanwhile. A live writer that takes over 5 s to send expired positions again gets the error.

**What failed on the way:** Nothing.
