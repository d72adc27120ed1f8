# An expired drift of live replicas left every list

**Found by.** A model tester of the sweeper's fixes.

**How it showed.** Its alert ended, though the replicas were in use and still differed.

**Cause.** A difference with no split to name needed a retained key or check.

**Fix.** A split that lasted when it expired stays unsettled while the judge sees no healing, both sides are in use, and no checks are equal.

**Test.** `TestAnExpiredDriftOfLiveReplicasKeepsItsRoomListedUntilItHeals`, and the script. That still showed after the first fix: its split was unsettled by the other log's expiry first, and so no longer known to have lasted. A run with a retention of 30 s then showed that skips still left, since a new pass sees only an earlier difference: `TestAnExpiredSkipKeepsItsRoomListedUntilItHeals`.

**Cost.** If it heals with no record, its alert fires until the replicas log checks.
