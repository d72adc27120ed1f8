# An old hole agrees after a move, or on a page

**Found by** a model tester of the stream, in two finds. They are what [an earlier fix](skip-that-a-replay-repairs-agrees-or-blames-a-loader.md) left.

**How it showed.** A replica skipped an event for 30 s, with cuts that listed the hole. It was then put back on an older snapshot, and caught up. The room agreed if the replica had restarted or moved meanwhile. So did a page's two hashes, and an `--until` inside the hole, even with no move.

**Cause.** A hole passes for a late parent if its replica ever applies the event. The guard against that timed only a hole that showed in the very life that was replaced, and only if the range reached that life's end.

**Fix.** Every excused hole is followed along its lineage, also past the range. If that is replaced while it still lacks the event, the hole is timed over all its lives, each by its own clock. After 10 s `agree` is refused as `undecided`.

**Test.** `TestAHoleIsTimedAlongItsLineageForEveryQuestion` in `internal/debug/verdict`, which failed without the fix. Both scripts pass. `TestAHoleBetweenTwoLivesOfOneReplicaHasOneAnswerAtEveryPace` had pinned `agree` under an `--until` inside such a hole, and now demands the refusal at every pace.

**Cost.** No more refusals in 180 generated rooms with late parents among lives.

**What is left.** The split is still not named, so its row leaves `splits`. A hole with no record in its last 10 s isn't timed.
