# A loss beside a removal left no gap

**Found by** a model that read the fixes, and the one that followed its lead.

**How it showed.** A room agreed over a split that two nodes had saved alone, in two ways. One was removed as lost while the other was down, and that one came back empty. Or both were removed, and the others got that map after a restart, before they had heard each other.

**Cause.** A node noted a loss only if it saw the removal while it was in touch with a peer, and counted no emptied node but itself. A note that couldn't be stored wasn't tried again.

**Fix.** A node that has yet to mend a loss notes another when a peer takes a new incarnation. One that has kept its disk compares with the map in its folder. A note is stored again at each word from a peer, until that works.

**Tests.** `TestAHolderThatReturnsEmptyAfterTheOtherWasGivenUpLeavesAGap` and `TestNodesThatRestartAcrossTheRemovalOfBothHoldersLeaveAGap`. Both failed without the fix. The second try at storing has no test.

**Cost.** Answers are refused as after any loss of two nodes, even if a third had everything.
