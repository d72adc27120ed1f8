# `--until TIME` names a skip before a move with no `from` and a late parent

Status: fixed

**Found by.** A model tester of the fixes to verdicts and ranges.

**How it showed.** The whole room agreed, but a time between the child and the move, or a page of that moment, named a skip. The restore had no `except`.

**Cause.** The search behind a claiming cut followed only heirs that are sure, or restarts.

**Fix.** [One search](bound-before-a-claimed-late-parent-exits-2.md) follows every heir, as a query with no bound did.

**Test.** `TestATimeBeforeAMoveWithNoFromAndALateParent` in `internal/cli` fails without the fix. The find's script passes.

**Cost.** None known.
