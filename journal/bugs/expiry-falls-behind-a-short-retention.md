# Expiry falls behind a short retention

**Found by** a day of 30 minutes on six machines, with 1.25 million records a second, 100 new rooms a second, a retention of 12 minutes and disks of 23 GB.

**How it showed.** Files stayed for twice the retention. The disks filled at minute 20, and the nodes refused writes. That run read nothing back. On the one node that was traced, the first pass took 10.5 minutes at about 7 ms a room, and then freed 6 GB at once.

**Cause.** A pass cut every room that had a block in the due files, on one goroutine, and deleted no file until it had done the last. It rested for two periods from its own start, however late that was, so each pass was longer than the one before. And each room's first cut waited for an fsync.

**Fix.** A pass is to end half a period after its oldest file came due. On that pace it takes spare time in the scheduler. Behind it, or on a full disk, it cuts four rooms at once at any load. What it notes of a run is written with the floors, and each file goes once its own rooms are cut. [The design](../a-full-store.md) has the numbers.

**Cost.** A late pass takes up to four cores from capture. The day on six machines wasn't run again.

**Tests.** `TestFilesGoWithinPeriodsHoweverManyRoomsTheyHold` and `TestAPassTakesSpareTimeUntilItIsBehind` in `internal/capture/store`.
