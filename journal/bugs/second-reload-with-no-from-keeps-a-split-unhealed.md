# Two loads in a row with no `from` get an overwritten split `healed: false`

**Found by.** A model tester of the verdicts.

**How it showed.** After a split, a replica restarted or moved, and moved again before any event, with no `from` and no `members`. A later event overwrote the damage. The split got `healed: false`.

**Cause.** `Roster.mayOpenWith` ruled out a move from a life that had applied nothing, lest two idle copies each pass for having moved to the other. So the first copy surely stayed, with the damage.

**Fix.** It may have moved to a copy that has gone further. `healed` is then `null`, since it may also have stayed.

**Test.** `TestAnIdleCopyThatMayHaveMovedDoesNotShowThatASplitLasts` in `internal/debug/verdict`. It failed without the fix, and the find's script now passes.

**Cost.** None. As that damage may last, a later split is still not named beside it. A `from` or a list of members settles both.
