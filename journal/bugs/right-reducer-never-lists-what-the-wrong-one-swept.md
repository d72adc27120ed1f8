# After a sweeper's wrong reducer is put right, splits are never listed or posted, and `/healthz` stays 503

**Found by.** A model tester of the connectors.

**How it showed.** After the sweeper's reducer was put right, splits stayed unlisted and `/healthz` stayed 503.

**Cause.** The stored listing was made again only when a count of splits or of records had changed.

**Fix.** The list of triggers is gone. A room that has anything to show is listed again at each visit, at most every ten seconds while it grows.

**Test.** `internal/debug/verdict/listing_test.go`, `TestTheRightReducerListsWhatAWrongOneSwept`. It failed without the fix, and the find's script now passes.

**Cost.** Rooms with splits or with a replica behind are listed more often, and once after each start. Healthy rooms cost nothing more.

**What failed on the way.** Nothing.
