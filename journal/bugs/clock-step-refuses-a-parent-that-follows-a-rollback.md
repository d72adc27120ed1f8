# A clock's step refuses a parent that follows a rollback

**Status: open.** Found by the campaign, in a room with skewed clocks.

**How it shows.** A replica goes without a parent for under a second, is rolled back, and then applies it. The room agrees. If the clock stepped forward meanwhile, it is refused as `undecided`.

**Cause.** Only that log's times say whether the hole outlasted its grace, and a step has the records of a pause.

**Why it stays.** No fix was built. Leaving the longest pause out, as other rules do, would agree over a real skip in a quiet room that a resync has mended.

**Test.** `TestOpenBugAClocksStepRefusesNoLateParent` in `internal/lab/truth`.
