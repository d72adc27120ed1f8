# After a spoilt load had healed, the sweeper listed no later skip

**Found by** a model tester of the stream, in 1 of 700 generated rooms and on real processes.

**How it showed.** In a room with own hashes and no opening restores, a replica loaded a spoilt key, which was later overwritten. A lasting skip after that was never listed, if the sweeper had visited in between.

**Cause.** The own hashes of the departed replica and its heir kept an incident of their own, which passed for the earliest split. It was in doubt, since the load may be all that it shows. With no first split admitted, every log with no opening restore counted as perhaps late, and so no later skip could be listed.

**Fix.** That doubt says nothing of where a log began, so the next split is put to the gate in its place.

**Test.** `TestOwnHashesThatALoadPartedHideNoLaterSkip`, on the room that showed it. No smaller one was found.

**Cost.** None known. The own hashes' incident still stays apart from the load's in a sweeper's rounds, and isn't listed.
