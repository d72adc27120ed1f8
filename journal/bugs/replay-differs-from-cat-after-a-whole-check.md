# `replay` and `cat` differed after a check in a `whole` log

**Found by.** A model tester of the connectors.

**How it showed.** On a healthy Yjs log they differed from the first `save` on.

**Cause.** The running hash lacks the first state's term until a check, and `replay` didn't follow that jump.

**Fix.** It takes the check's hash, for the state that it has reached itself.

**Test.** `internal/cli/bounds_test.go`, `TestAWholeLogThatEndsWithACheck`. It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
