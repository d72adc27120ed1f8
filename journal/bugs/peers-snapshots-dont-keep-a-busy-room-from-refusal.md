# A peer's snapshots don't keep a busy room from refusal

**Found by** a model tester of the fixes on verdicts.

**How it showed.** Only one replica logged snapshots. Once the others' first had expired, the healthy room was `undecided` whenever two events crossed.

**Cause.** `requireCrossedEndsReplayed` replayed each side from its own lineage only.

**Fix.** A side with no snapshot borrows the state of any replica in use, from where the two last had one hash. The room agrees only if both sides then come to one hash at the same events. The borrowed state lives in a replayer of its own, so it convicts nobody.

**Test.** `TestAPeersSnapshotServesCrossingEnds`, seen to fail without the fix. It also plants a misapplied event and an order split among the crossing events, and neither gets `agree`. The tester's script passes.
