# `rebuild` applied a redelivery from before the capture

**Found by:** a model tester of the readers

**How it showed:** A log began in a running room, and rightly ignored an old event. `rebuild` applied it, and `compare` said `differs`.

**Cause:** An ignored event counted as a possible repeat only below a recorded one of its origin.

**Fix:** So does each before its origin's first that changes something. Both refuse if the reducer would apply it, and a later cut counts in full for such an origin.

**Test:** `TestARebuildOfARoomThatHadStateBeforeItsLogs` in `internal/cli`.

**Cost:** In such a log, `compare` refuses an origin's first event that was really dropped, even after a check.
