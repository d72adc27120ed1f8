# After expiry, `--since` on a log that began late was refused wherever it lay

Status: fixed

**Found by** a model tester of the fixes to verdicts.

**How it showed.** The whole room named a split, and `--since a:5` refused as `expired` though both logs held all of the range.

**Cause.** The fix for [a healed split after lost records](blind-start-hides-a-healed-split.md) wants the bound's cut to hold all that another log has lost. A late log's cut lacks every origin that it never mentions.

**Fix.** If the bound's log lacks events and misses no record, only the lost events that it ever holds count.

**Test.** `TestSinceOnALateLogPassesExpiredEventsThatItNeverHeardOf` in `internal/cli`. The find's script passes.

**Cost.** None.

**What failed on the way.** Nothing.
