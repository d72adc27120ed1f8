# One drift is posted twice, for `own_hash` and then for its key

Status: fixed

**Found by.** A model tester of the sweeper's fixes.

**How it showed.** Both entries stayed listed, the first with no replica.

**Cause.** The sweeper kept the first finding's description after a later record had explained it, and the ledger knew a drift only by its record.

**Fix.** Descriptions are kept by cause. A drift on a replica takes over the entry of an unhealed one on no replica, in the same log, that leaves the list as it comes.

**Test.** `TestADriftThatOwnHashesShowedFirstIsListedByItsKeyOnceThatShowsIt` in `internal/debug/verdict`, and `TestADriftIsPostedOnceThoughALaterRecordShowsWhoseItIs` in `internal/debug/sweep`.

**Cost.** None known.
