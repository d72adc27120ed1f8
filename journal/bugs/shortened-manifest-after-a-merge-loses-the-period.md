# An index that went back past a merge lost the period

**Found by.** A model tester of the store.

**How it showed.** On one node, with the end of its manifest cut off, every merged record was `chain` for good,
though its block was sound.

**Cause.** The start read the merged file while the index still pointed at the deleted sources, and so took nothing
from it. Only then were the sources missed.

**Fix.** Unknown files are adopted after the files' lengths have been checked. And when a lost file causes damage,
the others of its period are neither merged nor reclaimed until a scrub has mended from them.

**Test.** `TestAnIndexThatLostAMergeAndCommitsFindsTheMergedFiles` and
`TestALostFilesRecordsAreSoughtInTheOthersOfItsPeriod`. Both failed before the fix, and the tester's script now
passes.

**Cost and what is left.** That period's merge waits for a scrub. A new index still leaves out blocks that stay
unreadable throughout its start. It doesn't count them, so repair copies them.
