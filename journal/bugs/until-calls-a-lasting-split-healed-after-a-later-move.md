# `--until` called a lasting split healed, if one side moved after the range

**Found by** a model tester of the core.

**How it showed.** An `order` split that never healed was `healed: true` with an `--until` before the move, also when asked under the new name.

**Cause.** As in [the idle range](idle-range-agrees-after-the-wrong-replica-moves.md): the old name was out of use, and the new one had no record in the range.

**Fix.** The same.

**Test.** `TestAStateThatMovesOutOfSightStaysInUse` in `internal/cli`.

**Cost.** None.

**What failed on the way.** Nothing.
