# `state` printed a `whole` log's hash as its state

**Found by.** A model tester of the verdict's core.

**How it showed.** It did so, with exit 0, if the last record was a check or a restore.

**Cause.** Only an event's hash was expanded.

**Fix.** Any record's is, and a state that can't be worked out is an error.

**Test.** `internal/cli/bounds_test.go`, `TestAWholeLogThatEndsWithACheck`. It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** The property tests then showed a restore with no hash read as an absent state. The next event's `before` now stands for it.
