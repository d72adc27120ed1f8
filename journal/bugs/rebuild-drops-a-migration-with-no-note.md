# `rebuild` dropped a whole state's migration with no note

**Found by:** a model tester of pages

**How it showed:** No event had followed the load.

**Cause:** Only an event could show a change to a whole state.

**Fix:** Each check and restore is held against the last hash, also one of keys that gives only its hash. The note names the first eight changes.

**Test:** `TestAWholeStateIsRebuiltFromWhatItWasAtTheStart` and `TestRebuild` in `internal/cli`.

**Cost:** A hash for each key in memory.
