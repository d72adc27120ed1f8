# Sending a large record again made the recorder spin for ever

**Found by:** a model tester of the connectors' fixes

**How it showed:** A saved line of over 256 KiB that came again took a core, with no error, and nothing later in its log was saved.

**Cause:** The fix that bounds the memory for large records. Room for one was granted only to the read after the one that had met it. That was the writing read, which found a repeat, and the comparing read then had no room.

**Fix:** Each of a stream's reads looks at the next entry's size itself.

**Test:** `TestRecordsOfAnySizeAreWrittenComparedAndDropped` in `recorder`.

**Cost:** None.

**What failed on the way:** Nothing.
