# An erased room stayed in the write-ahead log's spare files

Status: fixed

**Found by:** a model tester of the nodes, by reading. A test then showed it.

**How it showed:** The log started a new file during each flush of a purge. The purge succeeded, and `data/wal` still had the room's name.

**Cause:** A purge counted on the log to be quiet at one of its two flushes. A busy log keeps spent files to write over, and may not end its current one.

**Fix:** A purge deletes the spares and ends the current file. It then flushes until all earlier files are deleted, and none of them becomes a spare.

**Test:** `TestAPurgeLeavesNothingInABusyLogsSpareFiles` in `internal/capture/store`.

**Cost:** One more flush for each purge, and a busy log grows a few new files after it.

**What failed on the way:** Nothing.
