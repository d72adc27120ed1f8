# `--until` left out a repeat at its cut

**Found by.** A model tester who followed leads on the answers.

**How it showed.** `bisect` agreed where `diff --at` showed a difference.

**Cause.** A peer's log ended at its last new event of the cut.

**Fix.** It goes on through the repeats, checks and restores at that cut.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a repeat at the cut". It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
