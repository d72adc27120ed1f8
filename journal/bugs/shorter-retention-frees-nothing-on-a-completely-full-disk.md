# A shorter retention freed nothing on a completely full disk

Status: fixed

**Found by:** a model tester of the fixes to the nodes

**How it showed:** Something else had filled the disk, and the retention went from 7 days to 5 s. The block file was still there after 70 s.

**Cause:** A store that a full disk had failed only expired, and never refiled. So a file kept its old period until that was past.

**Fix:** It also gives an earlier name to each file whose blocks are all due. The index learns of that only in memory, so the old name stays until the new one goes.

**Test:** `TestAShorterRetentionFreesADiskThatOthersHaveFilled` in `internal/capture/store`.

**Cost:** None. On such a disk a file's older records wait for its newest, which is at most the new retention after the disk filled.

**What failed on the way:** Nothing.
