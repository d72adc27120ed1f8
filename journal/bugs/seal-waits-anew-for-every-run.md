# A seal waits anew for every run

**Found by** a model tester of stalls.

**How it showed.** Sealing a server that had crashed 25 times took 79 s.

**Cause.** Each run's recorder was poked in turn, for each log.

**Fix.** Each recorder is poked once, and those of a log at the same time.

**Test.** `TestASealWaitsOnceForAllOfALogsRecordersAndLeavesNoBrokenChain`. It failed without the fix, and the tester's script passes.

**Cost.** A recorder that returns during a seal is sealed, until its next vouch.
