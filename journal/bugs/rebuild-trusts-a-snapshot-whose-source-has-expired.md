# `rebuild` trusted a snapshot whose bad source had expired

**Found by:** a model tester of the mending commands

**How it showed:** The bad build had run for longer than the retention, on another pod. The state was printed with its first damage.

**Cause:** The guard for an expired start was only for a log's own.

**Fix:** It is for any root that may come of expired records. A later load that changes the state refuses too, since it may be a mend.

**Test:** `TestRebuild` in `internal/cli`.

**Cost:** A room that was idle for a retention, and then loaded by the bad build, needs `--since`.
