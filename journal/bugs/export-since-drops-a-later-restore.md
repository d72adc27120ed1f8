# `export --since` left out a later joiner's restore

**Found by.** A model tester of the on-call engineer's commands.

**How it showed.** The file agreed where the cluster named that restore's drift.

**Cause.** The start was the first event outside the bound's cut, which passed over the restore.

**Fix.** A restore lies where its own cut does, and the file keeps its source too.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a bad restore after --since". It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
