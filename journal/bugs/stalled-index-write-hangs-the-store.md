# A write that Pebble had stalled hung the store for good

**Found by:** a model that read the code against Pebble's, and showed it in one process

**How it showed:** A slow flush that then met ENOSPC left a writer holding its room's lock. Reads of the room and `Close` hung.

**Cause:** Pebble's stall waits for a flush with no way out, and a failed store makes no more flushes.

**Fix:** Pebble never stalls. The store asks for a flush after each 64 MB and waits for the one before, or for its own failure. A failed store keeps up to 384 MB more in memory, and then refuses.

**Test:** `TestAWriteThatWaitsForAFlushEndsWhenThatFails` in `internal/capture/store`.

**Cost:** None.

**What failed on the way:** Nothing.
