# A replica that restarts empty is refused as `earlier`

Status: fixed

**Found by.** A model tester of the verdicts.

**How it showed.** In a room whose logs opened with restores, a replica logged a restore of the empty state and went on. There was no culprit, and a false reason.

**Cause.** Any life with an empty cut, whose ancestors no log holds, passed for a capture that began late.

**Fix.** A restore of the empty state in mid-log never does.

**Test.** `TestAReplicaThatRestartsEmptyHasSkippedWhatItHeld` in `internal/debug/verdict`.

**Cost.** None known.
