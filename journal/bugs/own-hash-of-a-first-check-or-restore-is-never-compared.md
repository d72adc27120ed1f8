# The `own_hash` that begins a lineage is never compared

**Found by.** A model tester of the core, in the round of these fixes.

**How it showed.** Two opening restores gave different own hashes at one cut, and `bisect` agreed.

**Cause.** A lane was fed from the record after its root.

**Fix.** The root's own hash is compared too.

**Test.** `TestTheOwnHashesOfOpeningRestoresAreCompared` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** None measured.
