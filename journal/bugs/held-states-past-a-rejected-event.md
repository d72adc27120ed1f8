# A held state was replayed past a rejected event

**Found by** a model tester, with no script.

**How it showed.** A reducer that holds states was sent events on a state that no replica had, and a failure there ended the query. Each rejected event also cost many replays from the snapshot.

**Cause.** The events that were likely to follow were sent along, also past one that the replica had ignored. A rejection closes the held state, and only a snapshot could give the very state again.

**Fix.** Nothing is sent ahead past an event that changed nothing. A failure among events that were sent ahead is tried again alone, on the very state, which is saved if it took 16 events to reach.

**Test.** `TestAStateThatNoReplicaHadEndsNoReplay` and `TestRejectedEventsCostNoReplayFromTheSnapshotEach`. Both fail without the change.

**Cost and what is left.** Shorter batches where many events do nothing. Events are still sent ahead past a misapplied one, since only their replay shows it.
