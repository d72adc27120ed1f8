# Two moves with a late parent get the first replica named for a skip

Status: fixed

**Found by.** A model tester of the fixes to verdicts and ranges.

**How it showed.** A healthy replica moved twice with `except` and no `from`, and its last heir applied the parent. `bisect` named a skip, and `splits` listed it.

**Cause.** Two logs held that state at that cut, so the last heir was linked to one, and the other seemed to end with the hole. That link is a guess, and it convicted.

**Fix.** `Life.Onward` lets a log that nothing is linked to go on in any restore with no `from` that has its last cut and state.

**Test.** `TestTwoMovesWithALateParent` in `internal/cli` fails without the fix. `TestOneHeirDoesNotGoOnForTwoThatEndedWithAHole` has the opposite case. The find's script passes.

**Cost.** A replica that joined with the hole and left at once is no longer named for it, if another loaded the same state and got the parent. The records are those of two moves.
