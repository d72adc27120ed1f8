# A stream that keeps up

## The problem

On `bench day` at scale 1 the sweeper lagged 125 s, listed splits at a p99 of 57 to 79 s, and left 68 of 4,285 unlisted when the run ended. With a node down it used two of its six cores.

## What it waited for

The day now prints the stream's lag, the visits by lane and their reasons. In one traced run 17 splits in healthy servers' rooms were unlisted. Fifteen were planted in the day's last 30 s, when the stream had nearly stopped. The other two had waited 87 s. Given their exports, a log at a time, the comparison found none calm: 15 raised an alarm and two a wait. That order can cause either by itself, so it is weak evidence.

| Cause | How it showed | Fix |
| --- | --- | --- |
| The stream shared a node's floor of 5% with the visits' reads. | With a node down, comparing fell from 29 CPU-s in a quarter to 5. | A class of its own, with 10%. It then compared 19 to 25 million records in each quarter. |
| A stream that gained partitions went back 40 s for all that it had. | The nodes' work for it rose from 0.15 cores to 0.40. | It goes back only for those, and only as far as their last home had come. |
| Rooms that woke together were all given a visit before the stream began. | 3,734 visits in a run of 2,400 rooms, for 600 referrals | A feed's page can begin the stream, and a planned visit is given up. |
| Sixteen workers glanced at heads, at 29 ms each. | 550 a second, so 80 s for the rooms that a fleet has just opened. Seeds waited behind them. | 256, and seeds apart. 3,628 rooms took 6 s, and take one. |
| Visits for marks and to listed rooms ran beside alarms, the former on all cores. | Sixteen alarmed visits a second, with 2,000 rooms waiting | Lanes that take only time to spare |
| A slow visit gave up its place, so a thousand could stand in the nodes' line. | 1,262 visits of 12 s each, and 64 alarmed ones in 20 s | 48 at most beside a stream, slow ones included |
| Going through all rooms held the lock. | 3.3 to 3.8 s in 20 | At most a thirtieth of the time, or once in 1.2 s |

## What a record costs

One core of an AMD EPYC, on the blocks and replays of `bench day --scale 0.12`. With all 32 of such a machine's threads busy, each of these took over twice as long.

| | Before | After |
| --- | --- | --- |
| Comparing, µs a record | About 1, from a profile of the day | 0.44 |
| Replays for each record | 0.09 to 0.11 | The same |
| The reducer's process, µs a replay | Not taken on these. Simpler ones took 5.3. | 4.2, of which 3.2 are the product's own |
| Memory, KB a room | 22 | 13 |

- **No chain is checked.** Spelling short records out and hashing them was over half of comparing. `Outline.ReadShort` applies each edit once and makes no records. A record that doesn't match its chain is damage, which the merge and every reader still find. The values are held to the recorders' checkpoints.
- **A program's own copies get bare lines.** JSON on both sides of the pipe made most of the sweeper's garbage.
- **A window grows in working memory,** and rests at its size.
- **A listed room that goes on is listed again at most every 10 s.** A damaged key's stretch never closes, so each listing judges all since the split. Under a bad build every visit found a new split, and a busy room took a tenth of a core.

**The goal of 0.7 µs is out of this design's reach.** Comparing and the product's own code come to 0.72 on an idle core. A split costs about 30 ms, of which a third is in the reducer's processes, and the storm has 100 a second.

## Results

`bench day --scale 0.08 --duration 30s --patience 8s --pages 0.3 --program P`, with seeds 11 to 13, in turn, on four shared cores. One real server in eight is sick there, so visits are most of the work. No answer was wrong, and every split was listed. Two runs of each were not held.

| | 933d116b | d9083efd |
| --- | --- | --- |
| The sweeper, µs a record | 7.3, 7.7, 7.3 | 6.3, 7.1, 5.6 |
| Its memory, GB | 1.50, 1.53, 1.48 | 1.21, 1.30, 1.25 |
| A split is listed, p99, s | 11.8, 12.3, 19 | 12.6, 12.3, 21.9 |
| The nodes' work for it, % | 16.5, 20.6, 14.9 | 19.7, 26.1, 19.9 |

The last row got worse. The nodes' other work changed too between those commits, and the two weren't told apart.

With no sick server, a quarter before the storm took 2 µs in one run at this scale. A run with `--payloads json` at 0.04, with no sick server and no storm, took 6 against a goal of 4.

The whole day at scale 1, `bench day --seed 9001`, on 32 cores of an AMD EPYC of which the sweeper has six. These are single runs on two machines. The later one's host took up to 1.2 cores, and the nodes changed in between too.

| | Before | 2c05ac58 | Goal |
| --- | --- | --- | --- |
| Splits listed | 1,394 of 1,411 | 1,505 of 1,505 | All |
| A split is listed, p99, s | 62 | 23.6 | 30 |
| ... posted in a sick server's rooms | 76 | 35 | |
| The stream's longest lag, s | Not taken | 4 | |
| The sweeper's longest lag, s | 129 | 87 | |
| The sweeper, µs a record, at least | 2.95 | 3.95 | 0.7 |
| Its memory, GB | 4.7 | 5.1 | |
| The nodes' work for it, % | 8.5 | 12.2 | 5 |

**The stream and the alarms keep up, and the rest doesn't.** By the end 4,813 rooms in doubt, 1,880 listed rooms and 492 that were owed marks waited for a visit. A split that only a doubt would show, or a second one in a listed room, waits as long. The costs rose because more of the work is done.

Another run, from before the last four rows of the first table were done, still had a p99 of 76 s, on 5.4 cores. Two others lost over six cores to their host, and capture itself fell behind.

## Calm ranges, marks and exports

- **No calm ranges are stored.** A book already has them, as what was compared and isn't suspect, and a release that changes the marks can read that from the last one's. This one doesn't change them, so its upgrade redoes nothing. Ranges could replace the periodic visits only if the pass could land without reading, and the clocks and indexes came from the stream. None of that was built.
- **Marks aren't a tenth of the blocks in a room with many keys.** For `bench room` with 4 million events, the blocks took 89 MB, the index's terms 32, its last values 27, snapshots 12 and the preludes' keys 10. Only terms and snapshots grow with the events. Keys and hashes share their rows, so old hashes can't go without making `history --key` a scan. On the day the whole index is 7%.
- **An export leaves out the terms that are over six hours old, and 63 of 64 such snapshots.** For a week's room that is 96% of both, by arithmetic.
- [Marks still outlive their records.](bugs/marks-outlive-their-records.md) Content is also in listings, exams, recollections and the values that replays have made, which no record has. So it can't simply be read again from the records.

## What failed, and wrong guesses

| Guess | What happened |
| --- | --- |
| With its own floor the stream would list in time. | It then filled all six cores, and the p99 rose to 83 s. It had been cheap because most work was undone. |
| The reducer's 13 µs a replay were its collector's. | A floor under its heap saved a seventh. Most is the product's JSON, on shared cores. |
| Half of the replays can go, since two orders that end equal vouch for each other. | Not built. The judge names a record that the reducer doesn't give even there, so a swept answer could differ from `--exhaustive`. |
| Under load, replays can be left to a later visit. | Not built. Ten seconds of that would owe a visit to every room. |
| A killed server's rooms raise false alarms. | They have a real gap, or a snapshot from before the window. Only a visit can judge either. |

## What is left

- `Follow` and the visits' pacing stay. A cluster below level 3 has no stream, a small one lists sooner without it, and listed rooms are followed by visits.
- One split of 614 in a run with killed sweepers was listed after 128 s. The stream had raised its alarm in time, and the visit that listed it came just when a replica that is behind would be listed. The cause wasn't traced. An alarm whose visits show only such a replica now gets a second look after 10 s, and a slow listing no longer puts off one that is in doubt.
- A paused server's return sends its rooms to visits, since their heads have records whose block is yet to come.
