# `verify ROOM` called records missing that expired while it read

**Found by:** a model tester of backups and exports

**How it showed:** On a healthy room at its retention, 7 of 58 calls exited 3, and left the rest of that page unchecked.

**Cause:** Any range that a read lacked was a flaw.

**Fix:** A page goes on after a range that has expired.

**Test:** `TestRecordsThatExpireMeanwhileAreNoFlawAndHideNone` in `internal/debug/audit`.

**Cost:** None.
