# A failed fsync of the spool was forgotten

**Found by** a model reviewer, by reading.

**How it showed.** The next buffered write cleared `SpoolTrouble`, within 10 ms under load, so `record`, which looks every two seconds, said nothing. Linux marks the pages of a failed fsync clean, so no later fsync wrote them, and a power cut could then lose a log's name with no gap to show it.

**Fix.** The failure stands until the whole file has been written again and synced. Tries are 0.2 to 30 s apart. Memory is written from memory. What was moved is read back from the file, so if the kernel has dropped it by then it becomes a gap, as on a damaged disk.

**Test.** `TestAFailedSyncIsToldUntilItsPagesAreWrittenAgain`, on a file with that habit, seen to fail without the fix.
