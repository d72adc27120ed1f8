# The guess at a kill still convicts on a page

**Found by** a model tester who read the fix for missing runs.

**How it showed.** A page named a skip of an event that b had applied late, on a server that was restarted while cut off.

**Cause.** A silence in which all seem killed cast no doubt on a page's skip.

**Fix.** In part. That now holds only if the replica checked its state and closed, or once the recorder is written off. Deleting the guess refused one page of 40 in `TestWeek`, which allows one of 100.

**Test.** `TestAKillLetsAPagesSkipStandOnlyIfItsReplicaWasUnloaded`.

**Cost.** No page in one run of that week. The wrong answer remains for an unloaded replica.

**To see what is open:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/cli -run 'TestAGuessedKillProvesNoSkipOfAnUnloadedReplica'`. The first case of the test above pins today's answer to the same page, and must go with a fix.
