# A lagging peer gets an old skip refused

**Status: fixed.** A needless refusal.

**Found by.** A model tester of the last fixes.

**How it showed.** b skips an event that c applies. 20 seconds later a catches up, and b closes. Beside a silent recorder the room was `unflushed`, where d18f8585 names the skip.

**Cause.** There were two. `graceLiesBetween` dated the event only by the proof's record of it, which is a's. And the nodes date a run by its last event or restore, so a later check reads as a step of the writer's clock.

**Fix.** Any replica's record now dates the event. A check still dates nothing, but [a clean close does](old-skip-in-a-closed-log-passes-for-young.md).

**Tests.** `TestAnyPeersRecordDatesASkippedEvent` and `TestALaggingPeerHidesNoOldSkip`, which each failed without its fix.
