# A split is called healed across a merged snapshot

Status: fixed

**Found by.** The project's own campaign, once it made merged snapshots.

**How it showed.** Replicas ended unequal, and the report called a split healed: once only when swept, and once for a drift that only a hash showed.

**Cause.** A query that made haste didn't compare state hashes, so it missed that the merged snapshot still differed. And a lineage whose hidden change undid one that it shared with the other side counted as having none.

**Fix.** Haste doesn't settle an answer in which a split healed only by being abandoned, if some snapshot has no known source. A hidden change counts from where the two lineages part.

**Test.** `TestPinnedMerges` in `internal/lab/truth`: `most_replicas_share_a_bug` 2, `two_faults_ancestral` 2 and `a_snapshot_that_is_spoiled_on_the_way` 10. Each fails without the fix. So does `bad_restore` 152, where the replica of a drift depended on which event stood for a blind stretch.

**Cost.** Such a query goes over the unswept tail twice.
