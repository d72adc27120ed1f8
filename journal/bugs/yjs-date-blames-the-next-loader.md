# Yjs: a `Date` written while one server has the document is blamed on the next server that loads it

**Found by.** A model tester of the connectors.

**How it showed.** A server that had a document alone wrote a `Date`. The next one loaded its snapshot faithfully, and was named for a `drift`.

**Cause.** Both lineages share the source's records, so the judge never replayed them.

**Fix.** `whereItArose` looks behind a whole state's drift at a restore. If the source has a record that the reducer doesn't reproduce, and replaying on from there gives exactly the hash that the loader found, that event is the culprit. A wrong reducer can't meet the second condition.

**Test.** `TestALoaderIsNotBlamedForWhatItsSourceMisapplied` in `internal/debug/verdict`, and one with real Yjs in `verdicts.test.ts`. It failed without the fix, and the find's script now passes.

**Cost.** Each such drift costs a replay from the source's last sound snapshot, at each query and listing.

**What failed on the way.** Nothing.
