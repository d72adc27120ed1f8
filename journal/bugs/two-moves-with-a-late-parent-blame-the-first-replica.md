# Two moves with a late parent get the first replica named for a skip

Status: open

**Found by.** A model tester of the fixes to verdicts and ranges.

**How it showed.** A healthy replica moved twice with `except` and no `from`, and its last heir applied the parent. `bisect` named a skip, and `splits` listed it.

**Cause.** By reading, two logs held that state at that cut, so the last heir is linked to one, and the other seems to end with the hole.

**Fix.** None was tried.

**Test.** `TestOpenBugTwoMovesWithALateParent` in `internal/cli`, which is expected to fail.

**Cost.** None known.
