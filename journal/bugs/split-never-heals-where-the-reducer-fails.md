# A split never healed where the reducer failed

**Found by** a model tester of questions and alerts (A18).

**How it showed.** It stayed `HEALED no` after a resync.

**Cause.** A visit with an error could only add splits, and came at the room's backoff.

**Fix.** A whole pass with no reducer heals and withdraws listed splits. Such a room is visited within 8 s of a change.

**Test.** `TestRecordsMoveSplitsInTimeWhereTheReducerFails`

**Cost.** A failing reducer is tried more often on rooms that change.
