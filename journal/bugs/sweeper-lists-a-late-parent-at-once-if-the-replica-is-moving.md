# A late parent is listed at once while its replica moves

Status: fixed

**Found by.** A model tester of ranges and exports.

**How it showed.** A replica applied an event before its parent, logged a `check` and closed its log to move. `splits` listed a skip after a second.

**Cause.** A log that had ended got no grace, though a closed one can be continued.

**Fix.** A log that closes with a `check` has the 10 seconds too.

**Test.** `TestAHoleInALogThatClosedToMoveHasItsGraceToo` in `internal/debug/verdict`, which fails without the fix.

**Cost.** A real skip on such a log is listed 10 seconds later.
