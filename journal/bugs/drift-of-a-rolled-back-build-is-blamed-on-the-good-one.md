# The drift of a rolled-back build is blamed on the good one

- **Found by** a model tester of the debugger.
- **Showed:** A replica ran v1, then v2, which spoiled a key, and then v1. The list and the alert blamed v1.
- **Cause:** Only the builds at the two ends of the drift's window were read.
- **Fix:** All of the window is read. Where it is too long or can't be read, the culprit has `builds_unread`, and no build is blamed.
- **Test:** `TestADriftAndASkipHaveTheirCircumstances` in `internal/debug/verdict`, and `TestNoBuildIsBlamedForAWindowThatWasNotRead` in `internal/debug/sweep`. The tester's script passes.
- **Cost:** Up to 65,536 more records are read for a drift. A longer window lists its end builds, and blames none.
