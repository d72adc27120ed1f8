# A move with no `from` makes a skip of a late parent that was overwritten

Status: fixed

**Found by.** A model fixer, with a model tester's generator of rooms.

**How it showed.** A replica had a `set` before its parent on the same key, and moved with no `from` or `except`. It was named for a healed skip, though its heir applied the parent.

**Cause.** A replica that had the parent held the same state, so the heir was linked to that one, and its snapshot seemed to bring the parent.

**Fix.** A restore that may be a log's move lacks what that log lacked, wherever it is linked.

**Test.** `TestAMoveWithNoFromThatFitsAnotherReplicaMakesNoSkip` in `internal/debug/verdict` fails without the fix.

**Cost.** None known.
