# The guess at a kill still convicted on a page

**Found by.** A model tester who read the fix for missing runs.

**How it showed.** A page named a skip of an event that b had applied late, on a server that was restarted while cut off.

**Cause.** A silence or a write-off in which all seemed killed cast no doubt on a page's skip.

**Fix.** No answer goes by that guess. Sparing the holes that a resync had ended was tried, and won no pages back.

**Test.** `TestAKillProvesNoSkipOnAPage`.

**Cost.** 2.4 points of the pages of `bench week` as it stood, where one was allowed, and 0.4 once its records bore their simulated hours. [The figures](../missing-runs.md#costs).
