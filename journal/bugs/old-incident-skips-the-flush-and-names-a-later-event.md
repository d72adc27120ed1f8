# Old incident skips the flush and names a later event

**Found by** a model tester of the cluster under load.

**How it showed.** In a room that had had a split, `bisect` named a later event while an earlier one was unflushed.

**Cause.** Any incident in the marks let a split skip the wait for the flush.

**Fix.** The wait is skipped only for an unhealed split whose past every live log has.

**Test.** `TestASweptSplitWaitsForTheFlushOfALogThatLacksItsAncestors`. The tester's script passes.

**Cost.** Other splits wait for the flush. See [the rule](../missing-runs.md).
