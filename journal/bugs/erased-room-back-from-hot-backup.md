# A backup taken during an erasure brought the room's blocks back

**Found by:** a model tester of the operator's tools

**How it showed:** The node's index said that the erasure was done, and its older block files still held the room.

**Cause:** The count of finished erasures was believed on a disk that was known to be old.

**Fix:** A node that falls behind forgets that count, and reads its blocks again.

**Test:** `TestBlocksFromBeforeAnErasureAreErasedAgain` in `internal/capture/node`.

**Cost:** One read of the blocks after a restore, in a cluster that has ever erased a room.

**What failed on the way:** Nothing.
