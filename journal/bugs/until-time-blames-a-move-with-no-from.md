# `--until TIME` names a skip before a move with no `from` and a late parent

Status: open

**Found by.** A model tester of the fixes to verdicts and ranges.

**How it showed.** The whole room agreed, but a time between the child and the move, or a page of that moment, named a skip. The restore had no `except`.

**Cause.** By reading, `scope.AppliesClaimed` follows only heirs that are sure, or restarts.

**Fix.** None was tried.

**Test.** `TestOpenBugATimeBeforeAMoveWithNoFromAndALateParent` in `internal/cli`, which is expected to fail.

**Cost.** None known.
