# `export --until` left out what was applied again after a rollback

**Found by.** A model tester of the on-call engineer's commands.

**How it showed.** The file agreed where the cluster named a split. Two testers met it.

**Cause.** The export stopped at the first life that held the cut, and the verdict went on.

**Fix.** An export's ends come from the same range as a verdict's ([ranges](../ranges.md)).

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a rollback into the range". It failed without the fix, and the find's script now passes.

**Cost.** A file holds the records between the two lives too.

**What failed on the way.** Nothing.
