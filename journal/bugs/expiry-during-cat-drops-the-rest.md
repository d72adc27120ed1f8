# `cat` stopped when expiry overtook it

**Found by.** A model tester of the project's own known limits.

**How it showed.** It left out records that were still saved.

**Cause.** It returned the first error.

**Fix.** It goes on from where the log now begins, and names what expired.

**Test.** `internal/debug/inspect/list_test.go`, `TestAListGoesOnWhenExpiryOvertakesIt`. It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
