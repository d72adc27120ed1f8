# The cluster was called whole before records that could be read again were copied

**Found by** the fault simulation's read errors during a merge. It was not tried on real processes.

**How it showed.** Two nodes had marked their copies as damaged after passing read errors, and the third had none.
The scrub read them again, and `AwaitWhole`, which is `status --wait`, returned before the third had fetched them.

**Cause.** The third node had compared itself with the others since the call began, but while they offered nothing.

**Fix.** When the last damage has gone, `AwaitWhole` waits for comparisons that begin after that.

**Test.** Seed 1000000364 of `TestSchedulesThatFailedOnce`. It failed 8 runs of 10 without the fix, and none of 10 with it.

**Cost.** One more round of repair, after damage only.
