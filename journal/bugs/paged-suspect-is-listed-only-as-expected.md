# A suspect that pages is listed only as expected

**Found by** a model tester of pages and alerts (Y15).

**How it shows.** A real bug behind an expected difference is posted as a `suspect`. `splits` and `serve` show only the room's expected split, and the post's link opens that.

**Cause.** Suspects go to the ledger of posts, and a sweeper's report has no place for them.

**Fix.** A room's report has its suspects, as they are posted: the present one, and each earlier one whose alert still fires. A verdict that lacks the incident which was asked for takes it from those rows, as its `suspect`, and leads with it. The split that it proves follows.

**Test.** `TestASuspectHasARowForAsLongAsItsAlertFires` and `TestTheSuspectThatWasAskedForLeads` in `internal/debug/sweep`. Both fail without the fix, and the script now passes.

**Cost.** A room with a suspect's row is visited, and not streamed, until that alert resolves. A question about an unproved incident makes one more call to the nodes. The rows are under `suspects` in the JSON of `splits`, since our own checkers showed that programs take each of `splits` for one that `bisect` can name.
