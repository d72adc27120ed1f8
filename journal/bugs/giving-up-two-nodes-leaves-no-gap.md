# Giving up two nodes left no gap

**Found by** the model that went through the leads on nodes.

**How it showed.** Both holders of a run were removed as lost, and the room agreed over its split.

**Cause.** Only a restore made the nodes suspect a lost run.

**Fix.** So does a removal of nodes that may have held a record alone, together with an earlier loss or an emptied node.

**Test.** `TestGivingUpBothHoldersOfARunLeavesAGap`, which fails without the fix.

**Cost.** After such a removal, answers that a lost run could change are refused until `admin confirm --nothing-lost`, or for a retention and a day.
