# A machine's memory that missed a life proves a rolled-back disk

**Found by** a model tester, on real processes.

**How it shows.** With c down, a's volume is copied, and a goes back to eaa506e6. It saves a split with b, and both are killed. Then a starts on the copy and the new release, beside c. It votes at once, and `bisect` agrees.

**Cause,** by reading. `Wear.recall` trusts a memory of the disk's own generation, and the older program doesn't write one.

**Fix.** A life on another machine tells its partners before it acknowledges. Below level 2, where an older program may have run, the memory counts only beside a peer that has run since an earlier life.

**Test.** `TestAMemoryThatAnOlderProgramMayHavePassedByProvesNoDisk` and `TestAWitnessThatMissedALifeProvesNoDisk`. The tester's script no longer shows the bug.

**Cost, and what is left.** Below level 2, two nodes of three that restart together wait for the third. [A peer that was cut off](older-program-hides-a-life-from-a-cut-off-peer.md) still misses such a life.
