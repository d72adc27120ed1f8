# `--live` headlined a plain agreement while a running replica lacked an event

**Found by:** a model tester of pages

**How it showed:** b had lacked an event for 12 s, and that was in the report's fourth section.

**Cause:** Only an answer about two hashes put a lack in its headline.

**Fix:** A live agreement does too, for a running replica.

**Test:** `TestLiveNamesTheEarliestSplitBehindAnyTwoRunningStates` in `internal/cli`.

**Cost:** None.
