# `--since` agreed if a resync had ended the difference

**Found by.** A model tester of the on-call engineer's commands.

**How it showed.** Replicas that differed at `--since` and long after got `agree`, where a later write gave `earlier`.

**Cause.** Only a difference that healed at a match was compared with the bound.

**Fix.** One that never healed at a match counts unless a lineage that is out of use ended, and was replaced, before the range.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a resync after --since". It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
