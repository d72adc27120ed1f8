# A drift that was overwritten is called lasting, past retention

Status: fixed

**Found by.** The project's own tiny rooms, once their judge checked `healed` under retention.

**How it showed.** A key drifted and was overwritten, and both replicas' last checks gave the same hash. The key's earlier records had expired. The report named a drift with no key that hadn't healed.

**Cause.** A check showed the trace that the drift had left in the running hash. No record said what the key had been, so the trace was never put down to it, and only a second hidden change could heal it.

**Fix.** A change that only a check shows has healed if the two state hashes, with all that is known, end equal.

**Test.** `TestPinnedTinyRooms` in `internal/lab/truth`, whose room fails without the fix.

**Cost.** None.
