# `compare` and `rebuild` missed a new build's read from a copied collection

**Found by:** review of the Redux adapter

**How it showed:** A new build added the votes of the next card, whose name it worked out, and read that from Immer's copy. `compare` said `reproduced`, and `rebuild` gave the old build's state. A count of the copy did the same.

**Cause:** The replay had only the record's keys, and nothing sees a read from a copy. Decoys under likely names were a guess.

**Fix:** A replay that copies a collection answers `"unwatched":true`, and both commands then replay the event on the whole state, or refuse if that is unknown. At 1,000 cards that takes 15 ms an event. It was 75 ms until the wide record carried its expected values, for lack of which each replay was tried in other orders of fields too. Sending only the members' names would be cheaper, but a decoy can't stand for a number or `false`.

**Test:** "compare and rebuild see what a new build reads from a copy, under any name", in `integrations/node/test/immutable.test.ts`. It failed before the fix.
