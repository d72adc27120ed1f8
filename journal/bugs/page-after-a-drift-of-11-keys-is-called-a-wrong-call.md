# After a drift of 11 keys, a true hash was called a wrong call

**Found by** a model tester of the debugger.

**Cause.** Only sets within ten consecutive drifts were tried, and the error didn't know.

**Fix.** Longer unbroken runs are tried too. A search that left out some set refuses.

**Test.** `TestAHashIsFoundAfterManyKeysDriftedAtOnce`, seen to fail without the fix.

**Cost.** A mistyped hash exits 3 in such a room.
