# A bound in another replica's gap gave a partial answer

**Found by.** A model tester who followed leads on the answers.

**How it showed.** `diff`, `state`, `cat` and `replay` answered for the cut before the gap.

**Cause.** Only `bisect` looked whether the position was there.

**Fix.** All do, since [one place works out a range](../ranges.md). An `--until` after such a gap is refused too, until a check says where that replica stands.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "an --until in a gap". It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
