# An interrupted `add` later stopped the cluster

**Found by** a model tester of the fixes, on real processes.

**How it showed.** Beside one dead node of three, `admin issue` completed an abandoned `add`. With the new node never started, nothing was saved or answered.

**Cause.** Any command completed a move, without the wait that comes before one.

**Fix.** It drops the move, as a healer does, unless the unheard nodes could have saved records under it.

**Test.** `TestAnotherCommandDropsAnInterruptedAdditionAlsoBesideADeadNode`, which failed without the fix.

**Cost.** The next command takes 5 s longer, also if it is the same one again.
