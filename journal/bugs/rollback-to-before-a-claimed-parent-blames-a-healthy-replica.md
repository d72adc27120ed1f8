# A restore from before a late parent that it claims is held against the state after it

Status: fixed

**Found by.** A model fixer, with a model tester's generator of rooms.

**How it showed.** A snapshot was taken between an event and its parent, and its source then applied the parent. A restore of it, with no `from` or `except`, got a healthy replica named for a drift or a duplicate.

**Cause.** In one log the place with just the restore's cut was preferred to the place with its state, and a place right before a late parent wasn't tried.

**Fix.** `bestIn` tries each place that has heard of the whole cut, and prefers one that held the state.

**Test.** `TestARollbackToBeforeALateParentThatItClaimsIsNoDrift` in `internal/cli` fails without the fix.

**Cost.** None known.
