# A page passed over its snapshot's maker

**Status: fixed.** Found by asking about two running states during a cut and after it: 2 answers of 67 changed.

**How it showed.** b misapplies u:2 on a server that is cut off, and brings that snapshot home. Then a misapplies u:4. Two hashes named u:4 during the cut, and u:2 after it, even with a provenance.

**Cause.** A page compares two lineages from where both are known. Nothing asked whether the one that begins later has a maker whose records are missing.

**Fix.** Such a page is refused if the snapshot's provenance names a run that no node knows, if a log may have made it in a range that it lacks, or if some recorder hasn't vouched since the load.

**Test.** `TestAPageIsRefusedWhileTheMakerOfItsSnapshotMayBeMissing`, which fails without the fix in three cases of four.
