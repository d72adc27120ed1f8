# A peer's snapshots don't keep a busy room from refusal

**Open.** Found by a model tester of the fixes on verdicts. No fix was tried.

**Cause,** by reading. `requireCrossedEndsReplayed`, which is new, resolves each side through its own lineage only. It doesn't borrow the peer's state at an equal hash.

**Test.** `TestOpenBugAPeersSnapshotServesCrossingEnds`, expected to fail.
