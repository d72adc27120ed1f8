# A mistake in a webhook template passes the start, and then no split is ever posted

**Found by.** A model tester of the connectors.

**How it showed.** A misspelt field under `{{if .Build}}` passed the start, and then every post failed.

**Cause.** The template was tried on one empty finding, and Go checks a field only when it comes to it.

**Fix.** It is also run with every branch taken, on findings with every field filled. A string that still fails on some incident, as `slice` can, is replaced by a summary, so that the post is made.

**Test.** `TestAMistakeInAnyBranchOfATemplateShowsAtTheStart` in `internal/debug/sweep`. It failed without the fix, and the find's script now passes.

**Cost.** None.

**What failed on the way.** Nothing.
