# An idle range agreed once its wrong replica had left

Status: fixed

**Found by** a model developer, by reading.

**How it showed.** A replica misapplied an event, the room stood idle, and the replica was later dropped from the members. `bisect --since --until` on the idle time agreed, and `--until` called the split healed, though the replica was in use and wrong throughout.

**Cause.** A `members` line has no time, and the latest counted for every range. Only a record past the bound, or a move, kept a replica in use.

**Fix.** Under `--until`, `keepLeavers` keeps a replica in use that has all the range's events, if the logs go on past the range and no successor has begun in it.

**Test.** `TestAReplicaThatMayHaveLeftAfterTheRangeIsInUse` in `internal/cli`.

**Cost.** If it had really left before an idle range, that is refused as `earlier`. The records are the same.

**What failed on the way.** The first fix kept every such replica, and so [revived one that had been replaced](until-revives-a-replica-that-was-replaced.md). Where no log has a record past the bound, the range is the whole room, and the latest lines count.
