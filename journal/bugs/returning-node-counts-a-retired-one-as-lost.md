# A returning node counted a retired one as lost

**Found by** a model tester of the fixes, on real processes.

**How it showed.** A node missed a `remove --lost` in its zone and a plain `remove` in another. On its return every closed room was refused as `gap`.

**Cause.** It took all the nodes that were gone for lost.

**Fix.** Where the map names the zone of the losses, only that zone's count.

**Test.** `TestANodeThatReturnsTakesNoRetiredOneForLost`, which failed without the fix.

**Cost.** None.
