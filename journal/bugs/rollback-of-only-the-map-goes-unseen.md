# A rollback of only the map went unseen

**Found by** a model tester of the fixes to membership, on real processes.

**How it showed.** A volume went back to before a revocation and a longer retention, and its node voted both away.

**Cause.** A map adds no wear, and only an empty folder took the map in the machine's memory.

**Fix.** Every start takes it.

**Test.** `TestANodeWhoseFileGoesBackKeepsItsNewestMap`. It fails without the fix, and the tester's script no longer shows the bug.

**Cost, and what is left.** A vote for a map that wasn't yet in force is still forgotten.
