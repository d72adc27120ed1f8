# A drift that a check or restore shows ends in exit 2

**Found by.** The model that fixed the verdicts, in generated rooms.

**How it showed.** The checker failed the claim, since the key had held its value: at a late log's first check, and at a restore that undid a drift which both sides shared.

**Cause.** The judge placed the drift at a record that didn't show it.

**Fix.** `place` in the judge picks the record that does.

**Test.** `TestALateLogsFirstCheckShowsADrift` and `TestARestoreThatUndoesASharedDriftIsTheDrift` in `internal/debug/verdict`. Both fail on the old code.

**Cost.** None measured.
