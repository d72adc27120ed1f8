# One bad bit in a queue's label dropped its whole run

**Found by:** a model tester who followed up leads in capture

**How it showed:** 1,990 records vanished with the file, and the log read as closed.

**Cause:** The label was kept once, and a head without one passed for a queue that was never finished.

**Fix:** Each head has a twin in another chunk of the file, and so has the file's header. If both are lost, `OnError` is told and the file is kept as `.damaged`.

**Test:** `TestNoBadByteOrSectorCostsMoreThanItsEntries` in `internal/send/spool`. `TestAQueueThatCannotBeNamedKeepsItsFile` has the loss of both.

**Cost:** Spool version 3, which older programs leave alone. An open log takes 1 KB of shared memory, twice as much as before. If both heads read as zeros with no error, the queue looks removed.

**What failed on the way:** Nothing.
