# One unreadable sector kept a whole spool from being sent

**Found by:** a model tester who followed up leads in capture

**How it showed:** A sector that only mirrored shared memory gave EIO, and none of 20 logs was sent.

**Cause:** `locate` read the whole file, and gave up at the first error.

**Fix:** It skips the mirror if it has the memory. Any read of the file falls back on single pages, and one that fails three times is damage like any other.

**Test:** `TestAnUnreadableSectorCostsOnlyItsEntries` in `internal/send/spool`. It uses the new code's own functions, so only the find's script was seen to fail without the fix.

**Cost:** A disk that fails every read for a while costs the moved records as a gap, where the file used to be left for later.

**What failed on the way:** Nothing.
