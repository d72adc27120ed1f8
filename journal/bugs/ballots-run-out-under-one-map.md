# Commands that changed nothing could use up the ballots

**Found by:** a model tester of the operator's tools, by reading

**How it showed:** It didn't. By the code, after 65,536 admin commands under one map, as from a timer, every later change would be outbid for ever.

**Cause:** A ballot had 16 bits of count, which each command raises.

**Fix:** It has 32, and 32 random ones.

**Test:** `TestManyCommandsThatChangeNothingUseUpNoBallots` in `internal/cluster/membership`.

**Cost:** None.

**What failed on the way:** Nothing.
