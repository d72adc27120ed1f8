# A spoiled move with no `from` makes a skip of a late parent

Status: fixed

**Found by.** A model fixer, with a model tester's generator of rooms.

**How it showed.** Two replicas had one hole at one cut. One moved with a wrong snapshot and then got the parent. Its old log was named for `skipped`, ahead of the real drift.

**Cause.** The heir's source was guessed to be the other log, and only a restore with a log's state could be its move.

**Fix.** A restore whose state no log held may be the move of any that ended at its cut.

**Test.** `TestASpoiledMoveWithNoFromMakesNoSkipOfALateParent` in `internal/cli` fails without the fix.

**Cost.** None known.
