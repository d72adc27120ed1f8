# The reducer was given no state at all

**Found by** a model tester of this round's fixes.

**How it showed.** With no retained snapshot, a split of whole states ended `bisect` with exit code 2.

**Cause.** The checker took a claim's unknown state for a known, empty one.

**Fix.** A whole value with no state is unknown to replay, so the checker goes by the records.

**Test.** `TestASplitOfWholeStatesWithNoSnapshotIsProvedByItsRecords`. It fails without the change.

**Cost and what is left.** None known.
