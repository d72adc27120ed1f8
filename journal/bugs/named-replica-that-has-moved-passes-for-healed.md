# A named replica's fault passed for healed once it had moved

**Found by** a model tester of the core.

**How it showed.** `bisect ROOM a b` said `healed: true`, and agreed with `--since`, after `b` had moved to `b2` with its wrong state.

**Cause.** As in [the idle range](idle-range-agrees-after-the-wrong-replica-moves.md), but the successor was out of sight because it wasn't named.

**Fix.** The same.

**Test.** `TestAStateThatMovesOutOfSightStaysInUse` in `internal/cli`.

**Cost.** None.

**What failed on the way.** Nothing.
