# Restores with other holes pass for one cut

**Found by.** A model tester of the core, in the round of these fixes.

**How it showed.** Two opening restores differed only in their `except` lists, and a healthy room got a lasting `drift`.

**Cause.** A root's digest was made from its cut's tops alone.

**Fix.** It covers the holes too.

**Test.** `TestRestoresWithOtherHolesAreAtOtherCuts` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** None measured.
