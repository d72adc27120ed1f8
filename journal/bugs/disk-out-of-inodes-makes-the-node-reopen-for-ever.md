# A disk out of inodes made the node reopen its store for ever

**Found by:** a model tester of the storage

**How it showed:** The node closed its port nearly all the time, and served nothing.

**Cause:** It took free bytes for proof that writes would work.

**Fix:** It makes, fills and syncs 16 files first, and serves reads until that works. A spent quota counts as a full disk.

**Test:** `TestAStoreIsMendableJustWhenWritesWorkAgain` in `internal/capture/store`.

**Cost:** None.

**What failed on the way:** Nothing.
