# In a Redux room with a `Date`, `rebuild` dropped the keys that the fix creates

**Found by:** a model tester of the mending commands

**How it showed:** The reducer could only guess there. Its guess created a key, and `rebuild` said that each event came out as recorded.

**Cause:** A guess counted if it matched the listed keys, and the other keys that it named weren't asked for.

**Fix:** Named keys are fetched for a guess too. It then differs from the record, so it confirms nothing, and `rebuild` refuses.

**Test:** `TestAGuessThatCreatesAKeyConfirmsNothing` in `internal/cli`.

**Cost:** Such a room can't be rebuilt.
