# A sweeper takes a log that skipped for a late one

**Found by.** The model that fixed the verdicts, in 7 of 10,000 generated rooms. The rule at fault was new that day.

**How it showed.** Where every replica skipped events, a room that was swept as it grew lost a `skipped` culprit, or was refused as `earlier`. The unswept room was right.

**Cause.** A difference at two logs' starts was taken to show that both had found a value in the key. That sign of a late start was then kept in the marks.

**Fix.** The log's own first record of the key decides.

**Test.** Seeds 1607, 2666 and 7200, pinned in `TestRankingWithNoOrderlyReplica` in `internal/lab/truth`. They fail without the fix.

**Cost.** A read of the log as far as that record.
