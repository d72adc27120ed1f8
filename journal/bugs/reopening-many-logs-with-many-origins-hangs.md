# A server with many logs of many origins couldn't open them again

**Found by:** a model tester of the clients

**How it showed:** A reply of 304 MB was asked for again and again.

**Cause:** Calls were filled by count, and any failure was retried unchanged.

**Fix:** A call that is too large is halved. A single log that is too large fails, with its records counted as lost.

**Test:** `TestCallsThatAreTooLargeAreHalved` in `recorder`.

**Cost:** The first, oversized reply is still worked out once.

**What failed on the way:** Nothing.
