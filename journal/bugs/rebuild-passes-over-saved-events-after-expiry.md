# After expiry, `rebuild` of a whole state passed over a wrong event that was still saved

**Found by:** a model tester of pages

**How it showed:** It began at the next snapshot, which had the damage, and its note named an earlier position.

**Cause:** The start was moved on with no word.

**Fix:** It refuses, and gives the `--since` that would accept that snapshot.

**Test:** `TestAWholeStateIsRebuiltFromWhatItWasAtTheStart` in `internal/cli`.

**Cost:** A whole state that is older than the retention needs `--since` as a rule.
