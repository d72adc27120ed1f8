# A late resync stayed unknown

**Found by.** A model tester.

**How it showed.** `splits` kept `HEALED` as `unknown` for a split that had expired before its replica was resynced.

**Cause.** The listing dropped the split, and told the nodes' copy nothing.

**Fix.** The listing gives it as mended once its replicas are seen equal. A sweeper that stops just then leaves it `unknown`.

**Test.** `TestAnExpiredDriftOfLiveReplicasKeepsItsRoomListedUntilItHeals`.
