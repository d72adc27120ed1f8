# A lagging peer gets an old skip refused

**Open in part.** A needless refusal.

**Found by.** A model tester of the last fixes.

**How it shows.** b skips an event that c applies. 20 seconds later a catches up, and b closes. Beside a silent recorder the room is `unflushed`, where d18f8585 names the skip.

**Cause.** There were two. `graceLiesBetween` dated the event only by the proof's record of it, which is a's. And the nodes date a run by its last event or restore, so a later check reads as a step of the writer's clock.

**Fix.** Any replica's record now dates the event.

**Still open.** If b's only record after the first ten seconds is a check, it is refused whoever lags. A server may go on checking a state that its replica has left, which is why checks don't date a run.

**Tests.** `TestAnyPeersRecordDatesASkippedEvent`, which failed without the fix, and `TestALaggingPeerHidesNoOldSkip`, expected to fail.
