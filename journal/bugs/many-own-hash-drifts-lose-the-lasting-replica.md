# After 512 drifts of `own_hash`, the lasting one names no replica

**Found by.** A model tester who followed up earlier testers' leads.

**How it showed.** The report gave the lasting drift with no replica, though two others outvoted it.

**Cause.** The vote gave up past 512 incidents.

**Fix.** That limit is gone, and so is the one of 8 beside it.

**Test.** `TestTheLastOfManyOwnHashDriftsNamesItsReplica` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** None measured.
