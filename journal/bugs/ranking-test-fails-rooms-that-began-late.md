# A long run of the ranking's test fails 6 of 10,000 rooms

**Found by.** A long run of the project's own test.

**How it showed.** `TestRankingWithNoOrderlyReplica -rooms 500` demanded skips that weren't named.

**Cause.** The test was wrong. In those rooms all replicas skip the same early event, so no log holds it. The contract takes such logs to have begun in a running room, and forbids `skipped` there.

**Fix.** The test leaves out rooms whose records are also those of a late start, about 1 in 80. `TestLateCaptures` judges late starts.

**Test.** That run of `TestRankingWithNoOrderlyReplica` in `internal/lab/truth`.

**What failed on the way.** Telling the judge of real states that such logs are late wasn't enough: it still knew the skips as faults.
