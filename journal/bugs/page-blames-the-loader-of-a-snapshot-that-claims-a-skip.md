# A page blamed the loader of a snapshot that claims a skip

**Found by** a model tester of answers.

**How it showed.** A replica faithfully loaded a peer's snapshot, whose cut claimed a skipped event. A page named the loader for a drift.

**Cause.** With no `from` the restore was linked to its own log, and that guess convicted.

**Fix.** A guessed source never convicts, so the drift names no replica.

**Test.** `TestAPageNamesNoLoaderOfASnapshotThatClaimsASkip`. It fails on eaa506e6. The tester's script passes.

**Cost and what is left.** The page gets a drift, where the whole room gets the skip.
