# A landing could lose a lane's last match

Status: fixed

**Found by** the jump's audit, in the campaign's `a_run_that_is_applied_again`, seed 7800101.

**How it showed.** A round left a lane's `Matched` at 26, and a landing at 18.

**Cause.** A landing takes the last match from the records of its run-up. Where a partition had begun exactly one run-up earlier, all of those waited, so the lane kept the value from its take-off.

No answer could change. `Matched` is only ever compared with steps that wait or come later (`comparison.reach` in the judge, and `tie` in the pass). All of those lie in the run-up or past it, so they follow both values.

**Fix.** A jump lands only where each lane's run-up shows all that its state needs: `fallsShort` in `internal/debug/pass`. Otherwise it lands a block earlier.

**Test.** `TestAJumpDoesNotLandWhereAWholeRunUpWaits` in `internal/debug/pass`.
