# A named replica's fault passed for healed once it had moved

**Found by** a model tester of the core.

**How it showed.** `bisect ROOM a b` said `healed: true`, and agreed with `--since`, after `b` had moved to `b2` with its wrong state.

**Cause.** As in [the idle range](idle-range-agrees-after-the-wrong-replica-moves.md), but the successor was out of sight because it wasn't named.

**Fix.** If a split would pass for healed only for that, `followHeirs` passes over the range again with the successors, and it has healed only if it has there.

**Test.** `TestAStateThatMovesOutOfSightStaysInUse` in `internal/cli`.

**Cost.** That second pass.

**What failed on the way.** The first fix kept the old name in use. That listed it as `behind`, and called a split lasting that had healed on the successor: 12 of 2,000 rooms of `TestCampaign`. The judge of real states held the old answer to be right, since no compared lineage in use had the fault.
