# A server that started right after `kill -9` never sent its predecessor's spool

**Found by:** a model tester of the clients

**How it showed:** The dying process still had the lock, and the file stayed for the new server's whole life.

**Cause:** The folder was looked at once.

**Fix:** Spools that had an owner at the start are looked at again for a minute. Their runs have a line of their own, since the host's runs of the same logs may be under way.

**Test:** `TestASpoolWhoseOwnerIsStillDyingIsSent` in `recorder`.

**Cost:** About 25 looks at each such file. A `Flush` before the owner has died doesn't wait for its spool.

**What failed on the way:** Nothing.
