# Visits fall behind in a long day (open)

**Found by** the day on separate machines, with real recorders on all 400 servers.

**How it showed.** With two sweepers of eight cores and 12 minutes of retention, the lag grew by a second each second, to 988 s. The stream kept up. But of one sweeper's rooms 40,589 waited for a visit, and only 11,993 were still compared. A split in a waiting room is listed only when its turn comes, and a question there has no marks.

**Cause.** A lost server sent each of its rooms to several visits, and the first went through all that had no marks. [The profiles are here](../the-sweepers-long-day.md#what-stands-in-the-way).

**What is fixed.** [The stream goes on](../the-stream-goes-on.md) past a lost server or a split, and each costs a room about one visit. But on [the long day](../the-long-day.md#where-the-time-goes) three cores are still full, and the lag grows to between 54 and 109 s in 200. The day on separate machines hasn't been run since.

**What is open.** That one visit is still needed, for a split that heals while a replica catches up from an old snapshot. Rooms in doubt take turns. So if servers are lost faster than the sweepers can visit their rooms, such a split is listed late, and so is one whose records reach no block. One whose records disagree in the stream goes first.

**The splits that stay unlisted.** Five were looked at, from a small day and two runs of `faultcheck`'s `deploys`. The long day's own weren't kept.

| How many | What they were |
| --- | --- |
| 3 | A load with no `from` that changed its snapshot. The room is listed as differing for no known reason, and `bisect` refuses it too. The day counts that as unlisted. |
| 1 | A skip in a run whose recorders were up to 150 s behind. `bisect` names it from the export, so it was probably only late. |
| 1 | A drift in a room with no `from`, which was found and later left the list. It wasn't kept. [A healed drift can do that](early-snapshot-takes-a-healed-drift-off-the-list.md) while a log lags. |

**What the visits read.** In a day of 360 rooms with no stream, six of them old, each read was counted by its caller. Of 13.2 million records, for 2.7 million new ones:

| For | Million records |
| --- | --- |
| New records, as whole blocks | 4.0 |
| Measuring and linking lives | 3.9 |
| `judge.earlyDrifts`, in one visit | 2.3 |
| Who is behind | 0.8 |
| A listing's gate, ranking and healing | About 1.5 |

The third is the one that grows with a room's age. For each snapshot with no known source it reads the other lineages from their roots. It would take a running sum of each lineage's drifts, which the pass doesn't have for cold keys. That wasn't tried.

**A lagging recorder** got each of its rooms a visit every 14 s, as if the stream's node lacked their records. That was the commonest reason in a day whose recorders fell behind. A log whose blocks still come now raises no such doubt: `TestALogThatLagsIsNoDoubtUntilItsBlocksStop`. If its node then does lack records, that is seen up to 14 s later. In that day, at `--scale 0.04` on five shared cores, those referrals fell from 2,210 to 630, in one run each. The lag still grew, to 66 s before and 78 after.

**Test.** `TestOpenBugASplitThatOnlyADoubtShowsIsListedInTimeAmidManyDoubts`, expected to fail.
