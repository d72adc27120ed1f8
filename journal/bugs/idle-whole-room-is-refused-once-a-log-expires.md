# An idle room of whole states is refused once a log expires

**Found by** a model tester of the fixes on verdicts.

**How it showed.** A healthy, swept room with no opening restores was refused as `expired`, once one live log had no record left. The test also showed the opposite: `agree`, where the other replica had drifted meanwhile and then applied one more event.

**Cause.** A running hash lacks its first state's until a check or a restore. The expired log's was held against a stated one, both to confirm the marks and to agree. A replica that was ahead wasn't held against it at all.

**Fix.** The marks already keep each lineage's last whole hash. That is compared, also with a replica that is ahead. A running hash no longer discredits the marks against a stated one.

**What failed.** Trusting a sweeper that had seen every record agreed over a drift, if the check came after the last event had expired.

**Test.** `TestASweptWholeStateIsHeldAgainstALogThatHasWhollyExpired`, seen to fail both ways without the fix. The tester's script passes.

**What is left.** With no marks the room is still refused, since nothing gives the expired log's hash.
