# A server's death after the page refused `bisect --hash`

Status: fixed

**Found by** a model tester that checked clients' histories.

**How it showed.** It exited 3 for a's unflushed tail, though both lineages were whole up to the page and b's own later record showed the drift.

**Cause.** The two replicas were compared at that later record, and the refusal of that query was taken for the answer.

**Fix.** The drift is [proved from its own lineage](hash-query-errors-on-a-drift-if-the-healthy-replica-moved-later.md).

**Test.** `TestAnUnshownDriftNeedsNoLaterRecordOfTheOtherReplica` in `internal/cli`.

**Cost.** None known.
