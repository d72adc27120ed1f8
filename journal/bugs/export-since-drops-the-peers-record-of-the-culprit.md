# `export --since TIME` dropped the peer's record of the culprit

**Found by.** A model tester who followed leads on the answers.

**How it showed.** The file refused where the cluster named the split, if the wrong replica lagged.

**Cause.** Each log began by its own clock.

**Fix.** All begin at one cut. The starts then go back until the file's splits in the range are its source's.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a wrong replica that lags" and "a drift whose key was last used long before". It failed without the fix, and the find's script now passes.

**Cost.** `export --since` surveys the range in its source, which is a whole pass if the room is unswept, and a file may begin much earlier than its bound.

**What failed on the way.** One cut alone was not enough: in 15 of 600 generated rooms the file still agreed, or named a later split, since a blind start hides a drift or an older difference.
