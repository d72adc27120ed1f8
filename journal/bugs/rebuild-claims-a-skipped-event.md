# `rebuild` claimed an event that its lineage had skipped

**Found by:** a model tester who had only the docs

**How it showed:** A replica skipped `a:2`, and later restarted from a snapshot whose cut was its version vector. `rebuild` printed a state without the event and a cut with it. Loading that everywhere would have lost the event for good.

**Cause:** The printed cut was the log's, and a restore replaces that with its own word.

**Fix:** The printed cut is the set of events that `rebuild` applied, on top of those at its start. In a log that began late, a later cut adds only events before each origin's first recorded one.

**Test:** `TestRebuild` in `internal/cli`: "a skip that a snapshot claims" and "one in a log that began late". Both failed before the fix.
