# A record in the oldest run expired the whole log

**Found by** a model tester of the storage.

**How it showed.** A writer came back to a run that an opening had named as the oldest. `cat` then said that all 50 positions were no longer kept, though 30 were a second old, and `bisect` refused as `unavailable`.

**Cause.** Readers began the log at the end of the oldest run, and an unclosed run could be named so. Its end then moved with each record.

**Fix.** Only a run that has closed, or whose spool has been sent whole, is named. Readers begin at the checkpoint that its nodes have, which also puts right the claims that are stored already.

**Test.** `TestAWriterThatReturnsAfterTheRetentionIsRead` in `internal/capture/node`, case "its run is the last that expired".

**Cost.** None beyond that of [the live run that was spent](live-run-is-declared-spent-and-its-records-vanish.md).
