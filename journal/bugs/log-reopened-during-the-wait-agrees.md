# `bisect` agreed over a log that was opened again while it waited

Status: fixed

**Found by:** the fault simulation, in 5 of 2,500 new schedules, once its checker stopped excusing the unacknowledged runs of recorders that the nodes know

**How it showed:** Replica `a` moved to another server, and applied events there before the query. `bisect` gave `agree` up to the close of its earlier run. No recorder was silent.

**Cause:** The first head showed `a` closed and `b` live, so the query waited only for `b`'s recorder. Meanwhile `a`'s opening arrived, but not yet its records. Its log then read as live, by a vouch from before the query. That spared it the roll call after a close, and nobody had waited for it.

**Fix:** If the fresh head has a live log that wasn't waited for, the query waits again.

**Test:** `TestAQueryWaitsForALogThatIsOpenedWhileItWaitsForAnother` in `internal/debug/verdict`, and schedule 131000150, which failed five runs of five.

**Cost:** One more vouch, for a query that overlaps an opening.

**What failed on the way:** Nothing.
