# The sweeper pages for a late parent that was applied on a cut-off server, if the old log closed with no check

Status: open

**Found by** a model tester of the fixes to the roll.

**How it showed.** A replica closed its log with no final `Snapshot` while a parent was late, and applied that on a server that was cut off. `bisect` refused, but the sweeper listed and posted a skip, which went once the server was back.

**Cause.** The sweeper [waits for the roll](late-parent-applied-on-a-cut-off-server-is-called-skipped.md) only where such a log ends with a check.

**Why it is open.** There was no time. `logsInDoubt` could take any log with no writer that ends in the hole. That holds back every real skip in a closed room while any recorder is cut off, and had yet to be run against the checkers of the listing.

**Test.** `TestOpenBugALateParentIsListedIfItsLogClosedWithNoCheck` in `internal/capture/node`, which is expected to fail.
