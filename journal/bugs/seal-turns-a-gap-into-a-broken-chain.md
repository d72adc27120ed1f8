# A seal turns a gap into a broken chain

**Found by** a model tester of the operator's tools.

**How it showed.** After a seal, `cat` left out the last acknowledged record, and `bisect` refused as `chain`.

**Cause.** A value that did not join after a sealed run was taken for two writers.

**Fix.** That takes times which overlap. Otherwise the seam is a gap.

**Test.** `TestASealWaitsOnceForAllOfALogsRecordersAndLeavesNoBrokenChain`. It failed without the fix, and the tester's script passes.

**Cost.** None.
