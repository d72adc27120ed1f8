# A `--since` after a seal was refused once the log went on

**Found by.** A model tester of this round's fixes, one of which caused it.

**How it showed.** A sealed log was loaded again 14 s later. A `--since` between the two was refused as `gap`.

**Cause.** A seal counted as inside the range whenever the log's next record was, whatever its own time.

**Fix.** A head says when a log's latest seal was made. That must not precede the range, as for a seal at a log's end.

**Test.** `TestASealBeforeTheRangeRefusesNothing`, and the tester's script.

**Cost.** A seal from before `admin upgrade` has no time, and goes by when its recorder was written off. [Exports went on refusing](export-lacks-the-times-of-its-runs.md).
