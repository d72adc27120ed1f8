# A Node replica that had moved stayed in use

**Found by** a model tester of plain use.

**How it showed.** After a move and a resync, the split stayed unhealed, and the old server was listed as behind.

**Cause.** A log had moved only if a restore went on from its very last record, and `close` logs one more check.

**Fix.** `Life.TakesOver` goes by the last state: later checks of that same state don't count. Ranges, members and exports all use it.

**Test.** `TestAReplicaHasMovedThoughItChecksItsStateAgainAsItCloses`. It fails on eaa506e6. The tester's script passes.

**Cost and what is left.** A few more records are read of each log that has ended.
