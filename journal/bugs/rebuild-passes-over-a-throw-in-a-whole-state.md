# `rebuild` went past a throw in a whole state

**Found by:** a model tester of the readers

**How it showed:** It printed a state that lacked an event, with a cut that claimed it.

**Cause:** `threw` was read only beside a rejection.

**Fix:** `rebuild` refuses a throw, unless that leaves what the record has.

**Test:** `TestARebuildOfAWholeStateEndsAtAThrow` in `internal/cli`.
