# A guess at an opening snapshot's source blames a healthy replica

Status: fixed

**Found by.** A long run of the project's own `TestLateCaptures`.

**How it showed.** Four wrong answers, in rooms whose logs open with restores or in a running room.

1. In a healthy room a replica was named for skipping a parent that came late.
2. A healthy loader was named for a `drift`, where its supposed source had gone wrong before capture.
3. A difference from before capture was named as a drift of `own_hash` alone, between two sound records. This was 18 of the run's 31 failures.
4. A loader was named for a drift that its source had, in a log with no opening restore.

**Cause.** 1. A snapshot was tied to a place that lacked one of its events and held another state.
2. Replicas with blind starts of their own counted as agreeing with the source, though their differences from it had been dropped.
3. A copy's own hash is taken to equal its source's at the snapshot, also where the restore's hash says otherwise.
4. The snapshot's hash was the log's first, so it could show no drift.

**Fix.** 1. Such a place is no source (`infer` in `lineage/link.go`).
2. They count only by a difference that lasts.
3. That drift is as old as the restore's difference (`showsOlder`).
4. The drift has no replica (`beforeAnyHash`, all in `verdict/blame_guesses.go`).

**Test.** `TestPinnedLateCaptures` in `internal/lab/truth`. Each seed failed without its fix.

**Cost.** None known.
