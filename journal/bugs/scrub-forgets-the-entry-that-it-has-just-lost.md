# A scrub forgot the entry that it had just lost

**Found by** the fault simulation's read errors while reclaiming, in 3 of about 150 runs of seed 1000000228. It was not tried on real processes.

**How it showed.** After passing read errors on all nodes, acknowledged records stayed damaged for good, though their
block was sound. The cluster never became whole.

**Cause.** A scrub read a file without an error, and then checked its entries. One of those reads failed, which lost
the entry and marked the file. The scrub then set the mark to what it had seen before: none. Only a marked file is
searched for lost blocks, and an unmarked one may be merged or reclaimed without them.

**Fix.** A file that has lost an entry since the scrub listed it keeps its mark.

**Test.** `TestAnEntryThatAScrubLosesToAPassingFaultIsPutBackByTheNext`, which failed without the fix.
