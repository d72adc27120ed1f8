# A healthy room that used `Deferred` got an `order` split

**Found by** a model tester of the packages.

**How it showed.** A vote waited until its card existed, and two users created that card. One replica lacked the first creation. `bisect` and the sweeper said that the vote and the second don't commute.

**Cause.** To bring the other replica to that cut, the vote was replayed with no card. Its deferral counted as an event that changed nothing, which is a state that no replica can have.

**Fix.** On other inputs than its record's, [a deferred event](rebuild-drops-an-event-that-the-fix-defers.md) has an unknown outcome.

**Test.** "a replica that is behind, and so has deferred an event, is no split", in `integrations/node/test/lanes.test.ts`.

**Cost.** A real split of order behind such an event shows only once the replicas have the same events.
