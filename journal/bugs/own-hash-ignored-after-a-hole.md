# `own_hash` is never compared after a hole

**Found by.** A model tester of the verdicts.

**How it showed.** Once a log mentioned an event that no log held, `bisect` agreed while the product's own hashes differed.

**Cause.** The digest of a cut added up origins and not numbers, so it was trusted only while no hole was open.

**Fix.** The digest is exact, and own hashes are compared at equal cuts whatever their holes.

**Test.** `TestOwnHashesAreComparedPastAHole` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** None measured.
