# Read errors during a reclaim dropped copies silently

**Found by.** A model tester of the store.

**How it showed.** After 0.1 s of EIO while a node freed space, `verify` passed. When another node lost its disk, 8
of 300 rooms were gone.

**Cause.** `moveBlocks` checked the blocks that it couldn't read, found them sound by then, and deleted the file
without copying them. Nothing looked at entries whose file the shelf had forgotten.

**Fix.** A file goes only if all of it was read, and no entry in it was lost meanwhile. After a passing fault it is
tried again, and after a lasting one it is left to the scrub. A rename on a full disk keeps the old name likewise.
The scrub also reports entries whose file is unknown, which finds what the last release left.

**Test.** `TestAFileThatCouldNotBeReadIsNotReclaimed` and `TestAScrubFindsEntriesWhoseFileIsForgotten`. Both failed
before the fix, and the tester's script now passes.

**Cost and what is left.** A rotten file's space comes back only when it expires. Each scrub walks the index once
more.
