# The test of repeats failed in 2 runs of 40

**Found by.** CI, under load.

**How it showed.** `TestARepeatIsAcknowledgedOnlyOnceTwoNodesHoldIt` saw no repeat acknowledged.

**Cause.** The test's fault, by inference from its mending: the recorder may ask any node to compare, and one that can't see the records rightly acknowledges nothing.

**Fix.** The recorder reaches only the node that has them, until the partition ends.

**Test.** It then passed 80 of 80 runs, with the same assertions.

**Cost.** None.
