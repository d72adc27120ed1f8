# Reopening logs of large events ran the nodes out of memory

**Found by:** model testers of bad input and of the storage

**How it showed:** A restarted server continued 16 logs of 300 KB events, and the nodes died one after another. Expiry of such a log did the same.

**Cause:** To find a log's tail or its floor, a node decoded and kept all records since the last checkpoint, and checkpoints come by count.

**Fix:** A read of spans stops short after 32 MB of decoded records, and its callers loop. A node lets eight reads of over 1 MB decode at once, however many callers it has. Expiry goes block by block and keeps one read's worth. A page of the index's marks ends at 4 MB.

**Test:** `TestAFloorIsFoundInBoundedMemoryWhereverTheBulkIs` in `internal/capture/store`. `TestOnlyReadsOfLargeRecordsWaitForAPlace` in `internal/capture/node`.

**Cost:** More round trips for large records, and their openings take turns.

**What failed on the way:** Nothing.
