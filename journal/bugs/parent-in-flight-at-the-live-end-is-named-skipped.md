# A parent in flight at the live end is named `skipped`

Status: fixed

**Found by** a model tester of the core.

**How it showed.** In a busy room one replica got each parent 50 ms after its child. Every `bisect` named a skip, each time another, and an export kept that answer.

**Cause.** Only the sweeper's listing gave a hole at a live end its 10 seconds.

**Fix.** A query gives it the rest of them, in `verdict/late_parents_wait.go`. It keeps its range, and reads on in that log until the event comes. A hole is old, and costs no wait, once it is so by the query's clock or by its log's own times. An export that ends in a young hole refuses as `unflushed`.

**Test.** `TestAQueryWaitsForAParentThatIsOnItsWay` and `TestAnExportThatEndsInAYoungHoleNamesNoSkip` in `internal/debug/verdict` fail without the fix. The find's script passes.

**Cost.** A query that meets a real skip of less than 10 seconds ago waits until it is that old. An export made in that time gives no verdict on it.

**What failed on the way.** Nothing. A replica whose clock is 10 seconds slow gets no wait, and a file made with `--until` inside those seconds still names the skip.
