# A first-release spool that came after empty runs gave a false `content` split

**Found by** a model tester that reproduced the project's known issues.

**How it showed.** After three empty runs, an old spool with a 23-digit number was sent, and `bisect` named that event.

**Cause.** The run was given a new epoch, as in [the late run that went last](late-run-goes-last-after-empty-run.md), and so its rounded numbers passed for exact.

**Fix.** It keeps its place. If it has to ask for another epoch, that one [bears the mark](upgrade-reorders-moved-replica.md) too.

**Test.** `TestAnOldSpoolAfterEmptyRunsIsStillRounded` in `internal/lab/upgrade`.

**Cost.** None.
