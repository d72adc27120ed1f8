# `--hash` calls a late parent skipped

Status: fixed

**Found by.** A model tester of clients' histories.

**How it showed.** A page's hash lay between an event and its parent, and the healthy replica was named for a skip.

**Cause.** Only `--until` looked past the range for the parent, and only for parents that the log's own records name.

**Fix.** Two hashes do too, and for any ancestor. The replica is listed as behind by it.

**Test.** `TestAHashBetweenAnEventAndItsLateParentIsOnlyBehind` in `internal/cli`. The judge of real states now rejects such a skip on any page.

**Cost.** None known.
