# A drift long before a late log gives `agree`

**Found by.** A model tester, from a limit that the docs stated.

**How it showed.** Replicas that differed agreed, if the drift lay over 65,536 events before the other's log began.

**Cause.** `earlyDrifts` gave up past that distance, and returned zero.

**Fix.** The limit is gone. The drifts before a late root are worked out once and kept with the lineage.

**Test.** `TestADriftLongBeforeALateLogIsNoAgreement` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** One read of the older lineage for each log that starts blind beside it: once in a sweeper, and in each unswept query.
