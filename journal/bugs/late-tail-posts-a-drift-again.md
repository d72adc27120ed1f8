# A drift is posted again when a late tail moves its record

Status: fixed

**Found by.** A model tester of the connectors, by reading; shown by a test of the sweeper.

**How it showed.** With automatic positions, an earlier run's late tail moves all later records. The webhook then got the same drift at its new position.

**Cause.** The ledger knew a drift only by its log and position.

**Fix.** It also keeps the time of the drift's record. One that is no longer listed is restated by a drift of the same log and time.

**Test.** `TestADriftIsPostedOnceThoughALateTailMovesIt` in `internal/debug/sweep`. It was not shown on real processes.

**Cost.** An optional field in the ledger, whose version is still 3. An entry of an older sweeper gets its time at the next visit.
