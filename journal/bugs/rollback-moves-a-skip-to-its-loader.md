# A rollback moves a skip to its loader (open)

Status: fixed in part.

**Found by** a model tester of the stream. It is the loader's half of [an earlier bug](skip-that-a-replay-repairs-agrees-or-blames-a-loader.md), for cuts that list the hole.

**How it showed.** `b` skipped an event, and was named for it. After 25 s `d` joined from `b`'s snapshot. `b` was then put back on a snapshot from before the event, and caught up. From then on `bisect` and `splits` said that `d` had skipped it.

**Cause.** A replica that applied the event in any later life was taken to have lent its snapshot while the event was only late. Nothing asked how long it had gone without it.

**Fix.** That excuse ends if the lender kept the hole for 10 s, and then lost that state to a restore. It doesn't matter when in that time it lent the snapshot. The hole is timed [as for `agree`](old-hole-agrees-after-a-move-or-on-a-page.md), over restarts and moves. A loader that lends it on is timed from its own load.

The judge in `internal/lab/truth` accepted the loader's name however old the hole was (`loadedTheHole`). It now rejects it.

**Test.** `TestARollbackLeavesAnOldSkipWithItsSkipper` in `internal/debug/verdict`, and `TestNoLoaderIsBlamedForAnOldHoleThatARollbackEnded` for the judge. Each failed without its change. The tester's script passes.

**Cost.** Two more records are read for each life of such a lender. Nothing new is stored.

**What is left.** The time is that of the lender's own records. If its clock steps 10 s forward while a parent is late, and it lends that state and is rolled back before the parent comes, it is named in place of the loader that never got the event. A proved age would instead blame the loader in every quiet room. A hole with no record 10 s after its first isn't timed, so its loader is still named.

**Expected to fail.** `TestOpenBugARollbackLeavesAQuietSkipWithItsSkipper`, for the second of those. The first was found by reading.
