# A rollback moves a skip to its loader (open)

**Found by** a model tester of the stream. It is the loader's half of [an earlier bug](skip-that-a-replay-repairs-agrees-or-blames-a-loader.md), for cuts that list the hole.

**How it showed.** `b` skipped an event, and was named for it. After 25 s `d` joined from `b`'s snapshot. `b` was then put back on a snapshot from before the event, and caught up. From then on `bisect` and `splits` said that `d` had skipped it.

**Cause.** A replica that applied the event in any later life was taken to have lent its snapshot while the event was only late. Nothing asked how long it had gone without it.

**Tried.** In `firstNeverToApply`, end that excuse if `Sequel.ReplacedWithout` gives a life in which the hole `SeemsToLast`. The judge's `loadedTheHole` accepts the loader's name however old the hole is, and was tightened with `abandonsAnOldHole`. The test below, the tester's script and `internal/debug/verdict` passed with that. So did `internal/lab/truth`. It was merged as b19b5220, and undone when a model tester got new false culprits from it, in plain use:

- `a` lends a hole of 0.3 s to `d`, and restarts. `d` keeps it for 24 s and is resynced. `a` was blamed, since the lives that followed it included its loader's.
- `a` lends, stops, returns from `d`'s snapshot and is rolled back at once. `SeemsToLast` added `d`'s time to `a`'s.

Another try must time the hole only along the lender's own lives. A hole with no record 10 s after its first isn't timed either, and a clock's step of 10 s could name a lender whose parent was only late.

**Test.** `TestOpenBugARollbackLeavesAnOldSkipWithItsSkipper` in `internal/debug/verdict`.
