# On an export, `diff` and `state` answered for a time past its end

**Found by.** A model tester who followed leads on the answers.

**How it showed.** They exited 0 with an old state.

**Cause.** They never looked at a log's tail.

**Fix.** They refuse past the file's bounds, as `bisect` does.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a time past a file's end". It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
