# `admin erase` never ended while one disk was completely full

Status: fixed

**Found by:** a model tester of the nodes and the operator's tools

**How it showed:** It printed "node a is still erasing" without end, and the room stayed in that node's blocks.

**Cause:** A purge begins by flushing the store, which a full disk fails, and the command didn't pass that failure on.

**Fix:** Such a node writes over the room's blocks, which takes no room. Its index and write-ahead log can't be rewritten without any, so it says that it is stuck, and the command fails with that once the other nodes are done. The node finishes by itself when it has room. The wait for a node with any other failure names it.

**Test:** `TestAnErasureDoesWhatItCanOnAFullDiskAndEnds` in `internal/capture/node`.

**Cost:** The node reads its blocks twice. Until it has room, the room's marks and last records stay on its disk.

**What failed on the way:** Nothing.
