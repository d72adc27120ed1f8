# A lost owner file made a node's data foreign

**Found by** a model tester, on real processes.

**How it showed.** After a long stop, and with `data/owner` gone, a node refused its own data.

**Cause.** It asked its peers whether they knew its runs, and they had forgotten those.

**Fix.** The index keeps a hash of the file.

**Test.** `TestANodeThatHasLostItsOwnerFileKnowsItsDataAfterALongStop`. It fails without the fix, and the tester's script no longer shows the bug.

**Cost, and what is left.** Such data that only an earlier release has opened, or that has lost its index too, still takes an empty `owner`.
