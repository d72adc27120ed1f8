# `record` died of SIGPIPE when its host went

**Found by:** a model tester of the clients

**How it showed:** Lines that it had read stayed unsaved.

**Cause:** It didn't catch the signal, as the services do.

**Fix:** It does, saves the rest, and then reports the failed write.

**Test:** `TestRecordOutlivesItsHost` in `internal/cli`.

**Cost:** None.

**What failed on the way:** Nothing.
