# A loss in the middle of a drain left no gap

**Found by** the model that fixed [a like bug](loss-beside-a-removal-leaves-no-gap.md).

**How it showed.** Two nodes had saved a split alone, and one was being drained. Both were emptied, or removed as lost, and the room agreed.

**Cause.** A leaving node was taken to hold nothing from the start of its drain. And one that an older release had drained never was, so a model tester got a needless `gap`.

**Fix.** A node that takes no records counts for each peer until that one has settled.

**Tests.** `TestGivingUpAHolderWhoseDrainHasNotEndedLeavesAGap` and `TestEmptyingAHolderWhoseDrainHasNotEndedLeavesAGap`. Both failed without the fix.

**Cost.** A peer that restarts during a move counts every drained node until it has settled.
