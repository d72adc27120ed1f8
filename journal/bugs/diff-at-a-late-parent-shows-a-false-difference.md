# `diff --at` showed a difference where a parent came late

**Found by.** A model tester of the verdict's core.

**How it showed.** It exited 1 on a healthy room.

**Cause.** The cut's holes were filled, as for a skip.

**Fix.** An event that a log only applies later is left out of the cut.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a late parent". It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
