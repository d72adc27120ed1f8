# A suspect that pages is listed only as expected (open)

**Found by** a model tester of pages and alerts (Y15).

**How it shows.** A real bug behind an expected difference is posted as a `suspect`. `splits` and `serve` show only the room's expected split, and the post's link opens that.

**Cause,** by reading. Suspects go to the ledger of posts, and a sweeper's report has no place for them.

**Tried.** Nothing yet.

**Test.** The script `pager/paged-suspect-is-listed-only-as-expected`, which `TestExpectedFailures` in `internal/lab/known` runs.
