# `cat` stopped at damage that it was the first to find

**Found by.** A model tester of suspected faults.

**How it showed.** With 101-200 and 301-400 rotten on every node, the first `cat` printed only 1-100, and named
just those two ranges.

**Cause.** `Listing.Walk` stepped over only what the head had lacked, and what expired meanwhile.

**Fix.** A range that a read finds damaged or gone is treated like one that the head listed. The walk begins again
without it, and visits no record twice.

**Test.** `TestAListReadsOnBothSidesOfDamageThatItFinds`. It failed before the fix, and the tester's script now
passes.

**Cost and what is left.** The records before such a range are read again.
