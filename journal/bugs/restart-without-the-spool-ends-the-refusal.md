# A restart without the spool ended the refusal

**Found by.** A model tester of every promise.

**How it showed.** A cut-off recorder was killed and started again on an empty folder. `bisect` agreed over its lost split, and `status` showed nothing.

**Cause.** The nodes wrote the old session off by themselves, and verdicts take a write-off for an operator's word.

**Fix.** A session that named its spool leaves the roll only when that is sent, or by a seal.

**Test.** `TestEachWayOfLosingASpoolLeavesATrace` and `TestAFolderOfTheSameNameOnAnotherDiskAnswersForNobody`. Both demanded the write-off, and now fail with it.

**Cost.** A server that is killed and loses its spool folder counts as silent until it is sealed. A recorder that names no spool is still written off by its successor.
