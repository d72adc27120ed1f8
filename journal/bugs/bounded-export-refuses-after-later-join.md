# A bounded export refused if a replica joined after the range

**Found by.** A model tester of the on-call engineer's commands.

**How it showed.** The cluster named the split, and the file refused as `expired` or `unflushed`.

**Cause.** The joiner's restore was left out, or was compared though its source was.

**Fix.** The file keeps that restore, and its bounds are its readers' defaults.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a join after the range". It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
