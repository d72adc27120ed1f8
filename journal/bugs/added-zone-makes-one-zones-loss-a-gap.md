# An added zone made a gap of one zone's loss

**Found by** a model tester of the fixes, on real processes.

**How it showed.** Long after a third zone was added, the first lost its disks. Every closed room was refused as `gap`.

**Cause.** Until the next move the map says that one zone may hold records alone, and the emptied nodes went by that.

**Fix.** Their peers decide. Those note a loss only if they have yet to fetch what that zone saved.

**Test.** `TestAZonesLossLeavesAGapOnlyUntilWhatItSavedAloneIsSpread`, which failed without the fix.

**Cost.** No loss is noted if all those peers restart between the two nodes' new incarnations, which are moments apart.
