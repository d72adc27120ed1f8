# A saved address with `around` changed its event when later records arrived

**Found by:** a model tester of pages

**How it showed:** The same two states came again, nearer to that time.

**Cause:** `as-of` couldn't go with `around`, so such an address wasn't pinned.

**Fix:** It can, and every answer about two hashes is pinned.

**Test:** `TestAnAddressWithAroundIsPinnedToo` in `internal/debug/serve`.

**Cost:** None.
