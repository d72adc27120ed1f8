# Of several errors, `Flush` only ever returned the first

**Found by:** a model tester who followed up leads in capture

**How it showed:** The second call returned nil.

**Cause:** The pump kept one error.

**Fix:** It keeps 1,024 and counts the rest. `Flush` returns one a call, and `Close` all that are left.

**Test:** `TestEachErrorIsReturnedOnce` in `recorder`.

**Cost:** None.

**What failed on the way:** Nothing.
