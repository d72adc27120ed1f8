# A check counts again a drift that has healed and expired

Status: fixed

**Found by.** A model tester of the clients.

**How it showed.** A key drifted and was overwritten. After that had expired, the replica's next `check` made the swept room refuse as `expired`, and `splits` listed it as differing, though the replicas were equal.

**Cause.** A running hash misses a drift, so the next check's hash differs from it by that drift. The pass subtracts the drifts that it finds by reading the lineage again, and those records were gone. It took the rest for a hidden change, which the judge added to the same drift in its own sum.

**Fix.** Past retention, a check shows no change if its hash is off by exactly the drifts that the judge has seen on that lineage, and any that wait to be judged.

**Test.** `TestACheckDoesNotCountAgainADriftThatHasHealedAndExpired` in `internal/debug/verdict`, with both forms of check, a join, an earlier check, and a new drift that must not be excused. The find's script passes.

**Cost.** None. A drift that was never judged, as on a replica that was alone, still gives that refusal. So do marks that have already counted one twice.
