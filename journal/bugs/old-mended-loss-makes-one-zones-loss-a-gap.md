# A mended loss made a gap of one zone's loss

**Found by** a model tester of the fixes, on real processes.

**How it showed.** Long after a `remove --lost`, one zone was lost. Once one of its nodes was emptied and the other removed, every closed room was refused as `gap`.

**Cause.** The emptied node went by its own progress, and so took the old loss for unmended.

**Fix.** A node that has yet to fill leaves that question to the others.

**Test.** `TestAMendedLossMakesNoGapOfOneZonesLoss`, which failed without the fix.

**Cost.** None.
