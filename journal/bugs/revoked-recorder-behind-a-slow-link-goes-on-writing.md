# A revoked credential went on writing

**Found by:** a model tester who followed up leads in capture

**How it showed:** A recorder that read its replies slowly had events stored 24 s after `admin revoke`.

**Cause:** Only a connection's writer looked for revocation, between writes, and it was blocked.

**Fix:** Each request is checked once its body has arrived. A watcher of the map ends the connection within a second, whatever the writer does.

**Test:** `TestARevokedCredentialThatReadsNothingGetsNothingDone` in `internal/cluster/wire`.

**Cost:** One more goroutine for each connection.

**What failed on the way:** Nothing.
