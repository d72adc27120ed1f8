# A neighbouring pod took a killed server's file without its memory

**Found by:** a model tester who followed up leads in capture

**How it showed:** About 800 accepted events stayed in a segment that nothing led to.

**Cause:** The file was the only way to the segment.

**Fix:** A starting recorder gives an empty file to each dead segment of its folder that has none, and sends it. Two bytes of a segment's key stand for its folder, so others aren't attached. A recorder that has borrowed a spool adopts it once the lender lets go.

**Test:** `TestASegmentOutlivesAFileThatAStrangerHasSent` in `internal/send/spool`.

**Cost:** Deleting a killed recorder's file no longer discards what its memory holds.

**Status: open in part.** The find's script still shows now and then: once in 70 runs on 98968dba, and once in 78 since. The neighbour then finds a stretch missing from the file and saves a gap there, which the segment's records can't fill afterwards. By reading, the kill came in the middle of a pass of the mirror, which writes blocks in the order of memory, and not of their streams. No fix was built. A stranger that can't see a segment could stop at the first hole in place of making a gap.
