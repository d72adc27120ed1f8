# The guide's reducer reproduced a dropped event

**Found by** a model tester of the readers' fixes (X85).

**How it showed.** A bad build returned early, so its record had no keys. With `scores.py` from the integration guide, `compare` said `reproduced`, and `rebuild` left the event out.

**Cause.** The example took its keys from `before` and always said `confined`, against the rule just below it. So it never asked for the key that the record lacked.

**Fix.** It takes its key from the event.

**Cost.** A command that was copied from the old example still has the fault. The changelog says so.

**Test.** `TestDocuments` in `internal/lab/acceptance` runs the guide, which now drops such an event.
