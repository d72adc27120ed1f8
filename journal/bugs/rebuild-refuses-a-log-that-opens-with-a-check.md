# `rebuild` refused a log that opened with a check

**Found by:** a model tester of the readers

**How it showed:** The check listed a stored state with an empty cut, and its values were said not to add up.

**Cause:** They were held against the hash of the empty state.

**Fix:** Such a check is the start, with the note that nothing leads to it.

**Test:** `TestARebuildOfARoomThatHadStateBeforeItsLogs` in `internal/cli`.
