# A dropped event is refused as `reducer`

**Found by.** A model tester of the verdicts.

**How it showed.** With keys that depend on the state, the replicas' own reducer was refused.

**Cause.** The dropped event was replayed on too few keys.

**Fix.** It is tried on all the keys of its stretch.

**Test.** `TestADroppedEventIsTriedOnAllTheKeysOfItsStretch` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** None measured.
