# A changed mode passed for an old disk

**Found by** a model tester, on real processes.

**How it showed.** After `chmod -R`, a node waited for a peer that was down.

**Cause.** Opening `data.wear` set its mode back before its times were read.

**Fix.** The times are read first, and the file is then written, so that the next start finds no change either.

**Test.** `TestANodeWhoseModesHaveChangedDoesWithoutAPeer`. It fails without the fix, and the tester's script no longer shows the bug.

**Cost, and what is left.** A `chmod` that takes over a second between the two files still passes for a copy.
