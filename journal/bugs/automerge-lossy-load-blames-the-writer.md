# With a lossy load, the writer is blamed

**Found by.** A model tester with real libraries.

**How it showed.** With Automerge 2.0.2, whose load is lossy, a healthy replica's event was named before the reloaded replica's drift.

**Cause.** The reducer lost the state on every healthy replica, and the first record that it failed on was convicted on its word.

**Fix.** The reducer is tried on the other replicas too. If it fails there as well, the answer is the refusal `reducer`.

**Test.** `TestAReducerThatLosesBothHealthyReplicasNamesNeither` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** Such a room gets a refusal, and not the drift as its culprit.
