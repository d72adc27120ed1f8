# A node's own index ran through the reserve, and failed the store

**Found by** a model tester of full disks.

**How it showed.** 30,000 small rooms were recorded onto disks of 64 MB. Within 20 s a store failed for lack of space, writing a table of the index.

**Cause.** Only packs and blocks booked their space. The index's buffers and compactions were sized by the node's memory, and the reserve by the disk.

**Fix.** Claims, marks, kept incidents and merges book too. What the index buffers, or has yet to be given, is owed. Its tables and levels are sized for a compaction to fit in the reserve, and each books its input first. One that lacks room waits, and writes are refused until expiry has made that. [The design](../a-full-store.md) says what failed on the way.

**Cost.** A nearly full node refuses claims and marks as early as packs. The largest tables have 32 MB in place of 128.

**Tests.** `TestItsOwnIndexNeverFillsTheDisk` in `internal/capture/store`, and `TestTheIndexOwesWhatItBuffersAndWritesWaitForItsCompactions` in its `health`.
