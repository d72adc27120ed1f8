# A replica's predecessor passes for its successor

Status: fixed

**Found by.** A model tester of the last fixes.

**How it showed.** A replica had once replaced another, misapplied an event, and left after an idle range. `bisect` agreed on that range, and `--until` called the split healed.

**Cause.** [A fix](until-revives-a-replica-that-was-replaced.md) took any log that had begun by the bound for a successor, if the two didn't list each other.

**Fix.** A successor must also be a member by the latest lists.

**Test.** `TestAPredecessorIsNoSuccessor` in `internal/cli`. Both finds' scripts pass.

**Cost.** If the successor has left too, and the next began after the bound, the range is refused as `earlier`.
