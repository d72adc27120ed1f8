# A healthy room is refused if a replica moved with a late parent at the edge of retention

Status: fixed

**Found by.** A model fixer, with a model tester's generator of rooms.

**How it showed.** In 15 of 600 healthy rooms with late parents, moves and expiry, `bisect` said that two replicas already differed where the range begins. Each restore had its `except`.

**Cause.** The old log ends with the hole, which the pass takes for a skip. Beside a blind start that comes out as a difference with no cause, and only skips were excused.

**Fix.** Such a difference at the end of a log whose heir gets the parent is left to that heir, which is compared too. One that healed is dropped if a side then had yet to get a late parent that the other has lost. None of 2,600 such rooms is refused.

**Test.** `TestAMoveWhileAnExpiredParentIsLateAgrees` in `internal/cli` and `TestAnExpiredParentThatIsOverwrittenBeforeAMoveLeavesNoDifference` in `internal/debug/verdict` fail without the fix. Each has the opposite case.

**Cost.** None known. A range that ends before the parent comes is still refused, since the two have no match in it.
