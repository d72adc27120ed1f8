# Each gap held its log back for a whole round

**Found by:** a model tester of the clients

**How it showed:** 400 bad lines put the last good record 24 s behind.

**Cause:** A batch ends at a jump, and the rest waited for the next round.

**Fix:** A log that has stopped at a jump gets a stream, which goes on at once.

**Test:** `TestGapsDoNotEachWaitForARound` in `recorder`.

**Cost:** A gap still takes one round trip.

**What failed on the way:** Nothing.
