# `cat` and `replay` hid a gap that `--since` fell in

**Found by.** A model tester of the on-call engineer's commands.

**How it showed.** They exited 0 with no note.

**Cause.** Only what was missing after the first saved record in range was listed.

**Fix.** They get their missing ranges from where [one place works out a range](../ranges.md).

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a --since in a gap". It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
