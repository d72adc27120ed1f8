# The sweeper pages for a late parent that was applied on a cut-off server, if the old log closed with no check

Status: fixed

**Found by** a model tester of the fixes to the roll.

**How it showed.** A replica closed its log with no final `Snapshot` while a parent was late, and applied that on a server that was cut off. `bisect` refused, but the sweeper listed and posted a skip, which went once the server was back.

**Cause.** The sweeper [waits for the roll](late-parent-applied-on-a-cut-off-server-is-called-skipped.md) only where such a log ends with a check.

**[Rule](../unheard-runs.md).** A hole that was young where a log with no writer ends is held back while any recorder is cut off, and no lease ends that. The room is listed as differing.

**Test.** `TestALateParentIsNotListedThoughItsLogClosedWithNoCheck` and `TestNoLeaseMakesASkipOfALateParent` in `internal/capture/node`.

**Cost.** A real skip at such an end waits for the seal.
