# A neighbouring pod took a killed server's file without its memory

**Found by:** a model tester who followed up leads in capture

**How it showed:** About 800 accepted events stayed in a segment that nothing led to.

**Cause:** The file was the only way to the segment.

**Fix:** A starting recorder gives an empty file to each dead segment of its folder that has none, and sends it. Two bytes of a segment's key stand for its folder, so others aren't attached. A recorder that has borrowed a spool adopts it once the lender lets go.

**Test:** `TestASegmentOutlivesAFileThatAStrangerHasSent` in `internal/send/spool`.

**Cost:** Deleting a killed recorder's file no longer discards what its memory holds.

**What was left.** The find's script still showed once in 70 runs. The neighbour found a stretch missing from the file, and saved a gap there which the segment's records couldn't fill afterwards. By reading, the kill came in the middle of a pass of the mirror, which writes blocks in the order of memory, and not of their streams.

**Its fix.** A recorder that has only the file of an owner that was killed in this boot stops at such a tear, if that lies within a log's last 10 s. The run then only lacks its tail, which whoever has the segment can bring. `TestATornFileLeavesNoGapThatItsMemoryCouldHaveFilled` in `recorder` makes the tear by hand.

**Its cost.** If the segment is gone too, the few records behind the tear are lost with it, as if the kill had come a pass earlier. Stopping at any hole was rejected: one bad sector would cost a whole backlog.
