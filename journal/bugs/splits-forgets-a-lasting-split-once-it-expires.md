# `splits` drops a split that still lasts once its culprit expires, and the room is then in no list

**Found by.** A model tester of the verdicts' leads.

**How it showed.** Once its culprit had expired, a split that lasted dropped out of every list.

**Cause.** The listing dropped all that was older than the range, healed or not.

**Fix.** As for [an unexplained split](unexplained-split-is-in-no-list.md).

**Test.** `internal/debug/verdict/listing_test.go`, `TestADifferenceIsListedAfterItsCulpritHasExpired`. It failed without the fix, and the find's script now passes.

**Cost.** None.

**What failed on the way.** Nothing.
