# Whole logs agree on unequal hashes after a blind start

**Found by.** A model tester of the core, in the round of these fixes.

**How it showed.** Two `whole` logs gave different hashes at one cut, and `bisect` agreed unless they shared a later event.

**Cause.** A whole root's hash was set to zero, so roots never differed.

**Fix.** A root keeps the hash that its restore or check gave, and it is compared.

**Test.** `TestWholeStatesAreComparedThoughNoEventFollowsTheirRestores` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** None measured.
