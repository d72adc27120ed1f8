# A node filled its own disk, and then never expired anything

Status: fixed

**Found by:** a model tester of the storage

**How it showed:** On a small disk all nodes ran through the reserve, failed with ENOSPC, and stayed so.

**Cause:** Free space was looked at once a second, and what was still to be written didn't count.

**Fix:** Each pack and import books all that it may come to, against the free space less the reserve and the drafts. A refusal has the drafts made into blocks and the log freed at once. A rewrite of a file books too, and may use half of the reserve.

**Test:** `TestItsOwnWritesNeverFillTheDisk` in `internal/capture/store`.

**Cost:** A nearly full disk takes less at a time, and makes smaller blocks.

**What failed on the way:** Nothing.

## A disk that something else has filled

That fix left a node that expired nothing there, since a floor must be durable before its file goes, and the index can't be flushed.

**Fix:** A store that a full disk has failed goes on with its passes of expiry, in memory. It writes the floors that the index hasn't flushed to `data/floors`, and deletes files that are due one by one until that fits. The next opening puts them in the index. With the space that expiry has freed, that opening comes by itself.

**Test:** `TestADiskThatOthersHaveFilledStillExpires` and `TestFloorsOutliveStartsOnADiskThatStaysFull` in `internal/capture/store`. Three real nodes on one filled tmpfs, ext4 or btrfs expired their records and saved again.

**Cost:** One more file. If the node is killed between a deletion and that write, the deleted records, all past retention, count as damaged until it has taken a peer's floors. That lasted up to 5 s on ext4 and btrfs, which free room late, and lasts longer if the filler takes the room at once.

**What failed on the way:** On paper, a ballast file, which the filler would take too, and writing the floors over a file that is due, which needs room on a file system that copies on write.
