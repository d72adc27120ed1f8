# Visits fall behind in a long day (open)

**Found by** the day on separate machines, with real recorders on all 400 servers.

**How it showed.** With two sweepers of eight cores and 12 minutes of retention, the lag grew by a second each second, to 988 s. The stream kept up. But of one sweeper's rooms 40,589 waited for a visit, and only 11,993 were still compared. A split in a waiting room is listed only when its turn comes, and a question there has no marks.

**Cause.** A lost server sent each of its rooms to several visits, and the first went through all that had no marks. [The profiles are here](../the-sweepers-long-day.md#what-stands-in-the-way).

**What is fixed.** [The stream goes on](../the-stream-goes-on.md) past a lost server or a split, and each costs a room about one visit. But on [the long day](../the-long-day.md#where-the-time-goes) three cores are still full, and the lag grows to between 54 and 109 s in 200. The day on separate machines hasn't been run since.

**What is open.** That one visit is still needed, for a split that heals while a replica catches up from an old snapshot. Rooms in doubt take turns. So if servers are lost faster than the sweepers can visit their rooms, such a split is listed late, and so is one whose records reach no block. One whose records disagree in the stream goes first.

**Test.** `TestOpenBugASplitThatOnlyADoubtShowsIsListedInTimeAmidManyDoubts`, expected to fail.
