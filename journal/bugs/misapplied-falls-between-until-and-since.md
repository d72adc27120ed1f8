# A `misapplied` event was in neither half of a time

**Found by** a model tester of the core.

**How it showed.** A replica misapplied an event, was rolled back and applied it rightly, all before T. Its peer loaded its snapshot after T. The whole room named the event, and both halves agreed.

**Cause.** Up to T both sides were lives of one replica, which is no split. `--since` went only by where the two records lie.

**Fix.** As for [the drift](drift-falls-between-until-and-since-after-a-resync.md), and for every kind: before `--since` agrees over an older split, it asks about the range before.

**Test.** `TestASplitOfOneReplicasLivesIsAfterTheBoundBeforeAPeerLoadsOne` in `internal/cli`.

**Cost.** A second query, for a `--since` that agrees in a room with an older split.

**What failed on the way.** If the range before names another split, this one is still in neither half.
