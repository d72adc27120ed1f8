# A load of a peer's drift passed for a bad rollback

**Found by** a model fixer, in one of 5,683 rooms from a tester's generator.

**How it showed.** b drifted, and its next event showed that. c loaded b's state with no `from`, at a cut that it had once held itself. `bisect` named c.

**Cause.** Such a restore is linked to its own log's earlier state, and a replica is named against its own records.

**Fix.** A load with an inferred source convicts nobody if another replica's own records show the very same change. The drift is still the culprit, and names no replica.

**Test.** `TestALoadOfAPeersDriftDoesNotPassForABadRollback`, seen to fail without the fix, by key and for whole states.

**Cost.** A bad rollback loses its name if a peer happens to drift just alike.
