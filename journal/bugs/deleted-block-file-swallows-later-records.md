# Later blocks went into a file that had been deleted

**Found by:** a model tester of the storage

**How it showed:** The newest block file of a running node was deleted. The node went on writing to it, also repair's copies, and trimmed its log.

**Cause:** Writes and syncs succeed on a file that has lost its name.

**Fix:** After each sync the store looks at the file of that name. If that is absent or short the store fails before the log is trimmed, and the node opens it again. An idle store notices within 5 s, by the check of lengths, and only moves on to another file.

**Test:** `TestNothingGoesIntoABlockFileThatHasLostItsName` in `internal/capture/store`.

**Cost:** One `stat` for each sync of a block file.

**What failed on the way:** Nothing.
