# A joiner whose restore is saved before its source's check costs the sweeper its marks

Status: fixed; the residue is a limit

**Found by.** A model tester of the later fixes to verdicts.

**How it showed.** A quiet room had a drift that had healed and expired. A joiner's restore was saved 4 s before the check that its `from` names. The equal replicas were then refused as `expired`, and listed as differing.

**Cause.** By reading, the restore's link changes when its source comes, so the sweeper's state no longer fits. It finds no earlier snapshot within retention, and begins blind, as [after a replica's return](returning-replica-costs-the-marks-and-pages-equal-replicas.md).

**Fix.** The sweeper lists replicas as differing only by their last values of a key, or by hashes that they stated. The marks are still lost, so `bisect` refuses as `expired` until each replica logs a check at the same events.

**Test.** `TestEqualReplicasAreNotListedWhenAnEarlyJoinerCostsTheMarks` in `internal/debug/verdict`. `TestAnExpiredDriftThatHealedHasTheRecordsOfASplitThatLasts` there plays both pasts.

**Cost.** A real difference that only running hashes show isn't listed until a key or a check shows it.
