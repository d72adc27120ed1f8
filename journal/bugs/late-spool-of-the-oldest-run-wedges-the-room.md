# A late spool of the oldest run wedged its room

**Found by** a model tester of the storage.

**How it showed.** A killed recorder's spool was sent after its run's saved records had expired. The room could then be neither read nor opened, with every node up.

**Cause.** The unclosed run had been named as the oldest. Its tail moved the log's start to a position at which no node had a checkpoint.

**Fix.** That of [the oldest run that expired the whole log](live-oldest-run-expires-the-whole-log.md). If the tail's own place has expired by then, nodes say so in their answer, and the recorder reports `ErrExpired` and acknowledges nothing.

**Test.** `TestASpoolFillsItsGapAfterItsRunHasExpired` and `TestATailWhosePlaceHasExpiredIsNotAcknowledged` in `internal/capture/node`.

**Cost.** A node lays out the log for each pack of a run that later ones have expired past.
