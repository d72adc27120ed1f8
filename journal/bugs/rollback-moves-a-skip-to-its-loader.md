# A rollback moved a skip to its loader

**Found by** a model tester of the stream. It is the loader's half of [an earlier bug](skip-that-a-replay-repairs-agrees-or-blames-a-loader.md), for cuts that list the hole.

**How it showed.** `b` skipped an event, and was named for it. After 25 s `d` joined from `b`'s snapshot. `b` was then put back on a snapshot from before the event, and caught up. From then on `bisect` and `splits` said that `d` had skipped it.

**Cause.** A replica that applied the event in any later life was taken to have lent its snapshot while the event was only late. Nothing asked how long it had gone without it.

**A first fix failed.** It timed every life that `Sequel.ReplacedWithout` gave, by `SeemsToLast`. That was merged as b19b5220, and undone when a model tester got new false culprits from it:

- `a` lends a hole of 0.3 s to `d`, and restarts. `d` keeps it for 24 s and is resynced. `a` was blamed, since the lives that followed it included its loader's.
- `a` lends, stops, returns from `d`'s snapshot and is rolled back at once. `SeemsToLast` added `d`'s time to `a`'s.

No generated room could show either: none lent a hole for so long, and the judge accepted both names.

**Fix.** `scope.Sequel.Delay` times the hole along the way by which the lender itself came to apply the event. That is its own log if it can be, and otherwise the mildest of its possible moves. It has three results:

| The lender's own time with the hole, until it lost that state | Named |
| --- | --- |
| Proved to be 10 s, by the measure that allows for a clock's step | The lender |
| Under 10 s, even with the pause before the restore or a gap, and with no step back taken off | The loader |
| Anything between | Nobody: `undecided`, with the lender as the suspect |

The pause before a restore counts unless a run is known to have ended there. The age is open too if the hole's first record has expired, or if the event came only to a loader while the lender's own log went on.

The new rooms showed two more mistakes, which are mended too. A clock that stepped back hid an old hole from `agree`. And a replica that loaded one hole twice had a healed skip and a lasting one of the same event.

**A bug of that last rule.** A model tester had a lender close and move in a young hole. Once its name was used again, the room was `undecided` for good. A move now counts if the lender's run ended there and the loader's log is new. `TestALenderThatMovedInAYoungHoleLeavesTheSkipWithItsLoaderThoughItsNameIsUsedAgain` fails without that.

**Tests.** `TestARollbackLeavesAnOldSkipWithItsSkipper` and `TestALentHoleIsTimedOnlyOnItsLender` in `internal/debug/verdict`, and `TestLentHoles` in `internal/lab/truth`. Its judge rejects a loader's name for an old hole, and a lender's for a young one. With `-rooms 600`, which were also the rooms that the fix was tuned on:

| | Rooms, in five aspects | Wrong | Of those, an innocent replica | Misses |
| --- | --- | --- | --- | --- |
| Before | 5,712 | 716 | 668 | 322 |
| After | 5,712 | 9 | 2 | 408 |

The misses leave out refusals of a hole whose age is really open. Rooms from other seeds are under [rare wrong answers](rare-wrong-answers-in-small-rooms.md).

**Cost.** A lender that was quiet for 10 s before its rollback gets the room refused, where its loader was named. So does one that was down for that long, if its host gives the positions and no cluster dates its runs. A young hole that a restore ended has its records read once more.
