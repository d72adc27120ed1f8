# After a stale Yjs snapshot, a healthy event is named as `disputed`

Status: fixed

**Found by.** A model tester of the clients and connectors.

**How it showed.** A replica that had loaded a stale state held an update back. A later event released it, so that event seemed to have two outcomes from one state. It was concurrent with the restore, and ranked first.

**Cause.** Equal hashes were taken for equal inputs, though other events had led to them, and no hash covers what Yjs holds back.

**Fix.** In a stretch of several events there is no dispute if one build of the reducer gives each side's outcome from that side's own state, time after time.

**Test.** `TestEqualHashesAfterOtherEventsAreNoDisputeIfTheReducerGivesEachOutcome` in `internal/debug/verdict`.

**Cost.** Four more replays for a disputed event of a whole state.

**What failed on the way.** Hashing what is held back would make replays of stored logs differ from their records.
