# Expiry falls behind a short retention (open)

**Found by** a day of 30 minutes on six machines, with 1.25 million records a second, 100 new rooms a second, a retention of 12 minutes and disks of 23 GB.

**How it shows.** Files stayed for twice the retention. The disks filled at minute 20, and the nodes refused writes, so records waited in the spools. The run never drained and read nothing back, so **whether all acknowledged records were there is unknown**. None of its 12,094 answers was wrong. Late expiry keeps records, and drops none.

**Cause.** A pass of expiry cuts every room that has a block in the files that are due, on one goroutine, and deletes no file until it has done the last. So its length goes by the rooms, and not by the period, which was a minute.

| On the one node that was traced | |
| --- | --- |
| The first pass | About 10.5 minutes, and then 6 GB went at once. On another node it hadn't ended after 16. |
| Its rests, which end after two periods | 2 of those minutes |
| Its CPU, on six nodes' profiles | About 0.4 cores. The node was full, and `noteRestores` waits for an fsync in each room's first pass. |
| Of that CPU | 47% finds the values that short records need past a floor, 21% finds floors, and 17% stores them. Over a third of it all is walks of the index. |
| A room, if there were 70,000 | About 7 ms, and 2.7 ms of CPU |

On that node late tails weren't the cause, since its files went when the pass ended. Merging added to the need for space, and to the load.

**At the usual retention,** by this arithmetic and never run: 100 new rooms a second on three nodes take 0.7 s of each second's pass. So it keeps up, with little to spare, and is some periods late, which is a few percent of seven days. With hours of retention, files stay up to about 45 minutes too long.

**Why it is open.** Rooms are independent, so a late pass could cut several at once, note their restores in one commit, and not rest at its start. But `cutter` knows one room, and it is what keeps a late tail from being acknowledged under a floor. That change to the code which deletes records needs the expiring fault schedules in their thousands, and another run at full size.

**Test.** `TestOpenBugFilesGoWithinPeriodsHoweverManyRoomsTheyHold` in `internal/capture/store`, expected to fail. A sleep stands for each room's cost.
