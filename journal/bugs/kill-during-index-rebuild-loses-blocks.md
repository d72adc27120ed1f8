# A kill during a rebuild of the index forgot the rest of a file

**Found by:** a model tester of the storage

**How it showed:** After a kill during the rebuild, 33,000 of 60,000 rooms were gone, with their blocks sound on the disk.

**Cause:** The index was told a file's length before the file's blocks were filed, and the next start went on from that length.

**Fix:** The length is noted after the scan. The scan after lost commits had a like flaw, since a replayed import moved the length too: it now starts from the lengths before the replay.

**Test:** `TestAKillWhileTheIndexIsBuiltAgainLosesNoBlock` in `internal/capture/store` starts again from each flush of a rebuild.

**Cost:** None.

**What failed on the way:** Nothing.
