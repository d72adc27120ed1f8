# Expiry turned sound short runs into lasting damage

**Found by** model testers of the storage and of histories.

**How it showed.** With no fault, or after an outage, nodes listed damaged ranges that nothing mended, and `status --wait` never returned.

**Cause.** A node that expired later than its peers forgot a spent run's floor while the next run, which had no checkpoint, still needed it. That run was then marked as damaged, and neither repaired, being spent, nor forgotten, as it had extents.

**Fix.** A node forgets the runs before the oldest only once it has that one's floor, and then drops them whole, with their records and their damage.

**Test.** `TestANodeThatExpiresLateFindsNoDamage` in `internal/capture/node`. The simulation's "short and empty runs" met it in 1 of 30 schedules on the old code.

**Cost.** None.
