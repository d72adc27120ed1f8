# SIGQUIT killed `record`

**Found by:** a model tester of the connectors

**How it showed:** A clean stop of Hocuspocus left its rooms `unflushed`.

**Cause:** Only SIGINT and SIGTERM were caught.

**Fix:** `record` takes SIGQUIT as it does those.

**Test:** `TestRecordOutlivesItsHost` in `internal/cli`.

**Cost:** A dump of its goroutines takes a second SIGQUIT.

**What failed on the way:** Nothing.
