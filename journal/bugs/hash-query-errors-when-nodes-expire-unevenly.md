# A `--hash` query exited 2 while nodes expired unevenly

**Found by.** A model tester who checked a record of clients' requests under faults.

**How it showed.** It said that the replica had no such position.

**Cause.** A state that had expired since it was found was a plain error.

**Fix.** It is a missing range, so the query tries again and then refuses as `expired`.

**Test.** `internal/cli/overtaken_test.go`, `TestAPagesStateExpiresBeforeItIsJudged`. It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** While one node keeps what the others have let go, the answer may still be the verdict or `expired`, by which nodes answer first.
