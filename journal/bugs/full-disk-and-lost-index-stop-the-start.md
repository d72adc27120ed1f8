# A node with no index couldn't start on a full disk

**Found by:** a model tester who followed up leads in capture

**How it showed:** It exited 2 at once.

**Cause:** The flush that ends a rebuild failed the opening, where any other write on a full disk only fails the store.

**Fix:** The rebuilt index stays in memory. If it doesn't fit there, the node stays up and tries again.

**Test:** `TestAStoreOpensOnAFullDiskWithNoIndex` in `internal/capture/store`.

**Cost:** None.

**What failed on the way:** Nothing.
