# `rebuild` kept a Yjs drift or a spoilt load that came before the first event

**Found by:** a model tester of pages

**How it showed:** `bisect` named the drift, and `rebuild` printed it.

**Cause:** It began from what the first event found.

**Fix:** It begins from a state with the hash that the lineage had at the start, from any log's snapshot at that cut.

**Test:** `TestAWholeStateIsRebuiltFromWhatItWasAtTheStart` in `internal/cli`.

**Cost:** None that was measured.
