# A replica whose log ends with a `check` and is closed stays listed as behind

**Found by.** A model tester of the connectors.

**How it showed.** A replica that had checked its state and closed its log stayed under "Replicas behind".

**Cause.** A close is no record, so it didn't make the listing again.

**Fix.** As for [the right reducer](right-reducer-never-lists-what-the-wrong-one-swept.md).

**Test.** `internal/debug/verdict/listing_test.go`, `TestACloseWithNoRecordChangesTheListing`. It failed without the fix, and the find's script now passes.

**Cost.** As there.

**What failed on the way.** Nothing.
