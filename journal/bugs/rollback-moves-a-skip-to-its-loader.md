# A rollback moves a skip to its loader (open)

**Found by** a model tester of the stream. It is the loader's half of [an earlier bug](skip-that-a-replay-repairs-agrees-or-blames-a-loader.md), for cuts that list the hole.

**How it showed.** `b` skipped an event, and was named for it. After 25 s `d` joined from `b`'s snapshot. `b` was then put back on a snapshot from before the event, and caught up. From then on `bisect` and `splits` said that `d` had skipped it.

**Cause.** A replica that applied the event in any later life was taken to have lent its snapshot while the event was only late. Nothing asked how long it had gone without it.

**Tried.** In `firstNeverToApply`, end that excuse if `Sequel.ReplacedWithout` gives a life in which the hole `SeemsToLast`. The judge's `loadedTheHole` accepts the loader's name however old the hole is, and was tightened with `abandonsAnOldHole`. The test below, the tester's script and `internal/debug/verdict` passed with that. It is not merged, since `internal/lab/truth` had not run to its end. It goes by the lender's own clock, so a step of 10 s could name a lender whose parent was only late.

**Test.** `TestOpenBugARollbackLeavesAnOldSkipWithItsSkipper` in `internal/debug/verdict`.
