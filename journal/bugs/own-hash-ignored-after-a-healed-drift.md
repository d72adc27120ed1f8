# `own_hash` is never compared after a healed drift

**Found by.** A model tester of the verdicts.

**How it showed.** After one drift that healed there was no `lasting`, and `--since` agreed, while own hashes differed.

**Cause.** Own hashes were compared only where the running hashes were equal, and a drift leaves an offset in those for good.

**Fix.** The pair keeps that offset, and allows for it.

**Test.** `TestOwnHashesAreComparedPastAHealedDrift` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** None measured.
