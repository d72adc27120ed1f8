# Equal replicas aren't healed after a resync from a hash-only check

**Found by.** A model tester of the verdicts.

**How it showed.** The report said `healed: false` of replicas that were equal.

**Cause.** The search for the point at which lineages are alike (`seekAlike`) ignored drifts that had been set aside.

**Fix.** It counts them.

**Test.** `TestAResyncFromAHashOnlyCheckHeals` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** None measured.
