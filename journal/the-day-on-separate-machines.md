# The day on separate machines

## The questions

One machine of 32 cores holds [the day](a-benchmark-of-the-whole-day.md), but with nine tenths of its records packed beforehand, for 80 s, with no network and no loss of power. [The last runs on separate machines](closing-runs.md) came before short records and the registry. Only more machines can answer these:

1. Do three nodes of four cores hold the whole day when all 400 recorders are real, and each call crosses a network? If not, which is the smallest cluster that does?
2. On that cluster, what is a page's p99 when it is calm, with a node's power cut, and as that node returns, beside a big live room? How many pages are answered, and how long until three copies are whole, after a restart and on an empty node?
3. Does it still hold for 30 minutes, with a retention so short that merging and expiry run?
4. With 6, 12 and 24 nodes and up to ten times the day, does a record cost at most 1.2 times what it does on three? Does the largest that holds survive the loss of a zone?

A short probe answers the first, and sizes the senders for the others.

## The answers

1. **No.** Three nodes of four cores fall behind at once. Three of eight carry the calm day, but not a node's loss. Six of eight are the smallest that held, for five minutes.
2. On those six, a page's p99 is **1.2 s when calm, 2.8 s with a node down and 14 s as it returns**, against 150 ms. 99.4 to 99.6% of pages are right. Copies are whole 31 s after a cut of 78 s. On an empty node, in the run of twelve, that took 380 s.
3. **No.** With a retention of 12 minutes, expiry fell behind and the disks filled. With the usual one, twelve nodes kept the rate for 30 minutes, but some acknowledgements took 28 s. In both the sweepers never caught up.
4. **Ten times wasn't reached.** Six nodes keep 2.5 times the day, at the cost that three have, but some acknowledgements take 20 s. Twelve hold it through the loss of a zone, at 1.36 times that cost. Five and ten times weren't tried.

No answer was wrong in any run, and no record that was read back was lost or changed. [Where the time goes](where-the-time-goes.md) has the machines' tables.

## How they were run

`bench/machines` now runs `bench day` in shards, with a registry in PostgreSQL. Ten times the day would be the same traffic, so the plain load that stood in for most of it has gone. A sender of eight cores offers about 100,000 records a second.

The machines were AMD EPYC virtual machines with round trips of 2 to 3 ms. Their network is tunnelled, which takes about a core of each node. A host took up to a third of some machines for minutes, and several runs were under way at once, which may have added to that. The zones had no further delay between them. **Each row is one run**, and fixes went in between them. All took 706 core-hours.

A run *holds* if no acknowledgement takes over 10 s, every question ends, nothing is wrong and all reads back. A power cut also silences the machine until its restart.

| What the machines' limits changed | Why |
| --- | --- |
| The big room had a day of five minutes, and the 30 minutes had twelve nodes and no big room. | A node has 24 GB. The peak stores about 100 MB a second in all, and that room takes 13 GB on each of its homes. |
| A power cut drops unsynced writes only of the write-ahead log. | The volume that can lose them has 8 GB. So the syncs of blocks and of the index weren't tested. |
| No node has over eight cores. | There were none larger. |

## Today's peak

| Nodes × cores; the day | Commit | Result | µs a record, calm | Read back | Answers graded |
| --- | --- | --- | --- | --- | --- |
| 3 × 4 | 4f20825f | Shed 86% of the rooms, and was stopped after 80 s. A node got 2.2 cores. The senders were nearly full too. | | None | None |
| 3 × 8; 120 s | 17d4f93a | Not held: 30 s for an acknowledgement as a node returned | 11.1 | 189 million | 4,251 |
| 3 × 8; 160 s | 88daad5c | Not held: 51 s with a node down, while a host took cores from another | 9.0 | 221 million | 4,961 |
| 6 × 8; 300 s, beside the big room | 52f77e78 | **Held:** 4.9 s at most | 13.0 | 422 million, and the room's 1,209 million | 5,701, and 140 |
| 6 × 8; 30 minutes, keeping 12 | 83ecfbef | Failed: the disks filled after 20 minutes | About 21, with merging | **None** | 12,094 |
| 12 × 6; 30 minutes | f824ec3f | Not held: 28 s, and four questions timed out | 21.3 | 2,304 million | 13,037 |

The first three had three pages a second, the fourth two, and the rest the day's one. Pages leave out skips under 10 s old, and rooms that a sick server holds. Those rooms had a fifth of the last run's pages, and 65% of them were answered.

### Beside the room of 400 million events

Four sweepers of eight cores. The node that was cut is a home of the big room. Times are the median and the p99, in ms.

| | Calm | Storm | Node down | It returns | Whole again |
| --- | --- | --- | --- | --- | --- |
| Seconds | 75 | 76 | 78 | 31 | 40 |
| Pages | 134; 1,156 | 167; 1,099 | **257; 2,784** | 284; 14,313 | 233; 3,676 |
| Acknowledgements | 168; 864 | 184; 704 | 200; 864 | 208; 1,664 | 200; 1,792 |
| A split in the big room, of about 19: median and slowest | 361; 870 | 346; 897 | 659; 2,094 | 588; 1,607 | |
| Nodes, µs a record | 13.0 | 18.4 | 17.6 | 23.1 | 23.6 |

- Of 475 pages, 99.6% were right with two hashes or `--live`, and 99.4% bare. 99.8% of healthy rooms agreed. Splits were listed in 22 s at the p99.
- The slowest page, of 18 s, was in the fleet's busiest room, and went on reading and replaying.
- With the node down, bare pages and agreements took 700 ms at the median. The big room's recorders have no registry, which probably brings back the wait for a silent node.
- The cost of a record nearly doubled in five minutes. Most of that is the nodes' work for the sweepers, which rose from 4 cores to 12.
- The room was recorded in 24 minutes and swept after 48, by 815ab8f2, at about 130,000 events a second on three of eight cores. `verify` read it in under nine minutes. A command replayed its first 28 million events, so answers carry the note about a reducer of another name.

### Thirty minutes

Twelve nodes of six cores, and four sweepers of eight. A node's power was cut for three minutes, and later its machine was replaced by an empty one.

| | Calm | From the storm on | Node down | It returns | Node lost | Refill |
| --- | --- | --- | --- | --- | --- | --- |
| Seconds | 450 | 443 | 182 | 115 | 56 | 380 |
| Pages | 211; 3,963 | 459; 37,761 | **637; 5,438** | 547; 5,027 | 574; 16,433 | 571; 10,582 |
| Acknowledgements | 184; 3,072 | 232; 3,328 | 256; 3,968 | 224; 2,944 | 224; 3,072 | 232; 6,656 |
| Nodes, µs a record | 21 | 30 | 29 | 32 | 30 | 33 |
| The sweepers' lag, s | 137 | 551 | 729 | 847 | 934 | 1,312 |

- Copies were whole 114 s after the restart, and 380 s after the empty node's start.
- Of 1,314 pages, 99.2% were right with two hashes or `--live`, and 98.2% bare. 99.5% of healthy rooms agreed.
- **The sweepers never caught up, on 28 busy cores.** The first shard's splits were listed in 640 s at the p99, and 155 listings or posts of all shards never came. The twelve slowest pages were all in the fleet's busiest room, whose marks they would have made.
- Acknowledgements weren't only the nodes' doing. Their p99 was 0.8 to 2.3 s on ten senders, and 4 to 11 s on the four others, of which two were 82% busy. A host took a quarter of one node.

With a retention of 12 minutes on six nodes, files were still there after 20 to 24, and the disks filled within two minutes of the power cut. [Expiry had fallen behind](bugs/expiry-falls-behind-a-short-retention.md) before that cut. Capture never recovered, so **nothing was read back, and nothing is known of loss in that run**. One sender was killed, probably for memory. No node was replaced.

## Toward ten times

All have 2.5 times the day: 3.125 million records a second from 1,000 recorders in 150,000 rooms, on nodes of eight cores.

| Nodes | Commit | Fault | Longest acknowledgement | µs a record, calm; of the 9.0 on three | Read back; graded |
| --- | --- | --- | --- | --- | --- |
| 6 | 815ab8f2 | None | 123 s; shed 88% | | 343 million; 6,509 |
| 6 | b93e94ea | None | Stopped when 47 s behind | | None |
| 6 | 83ecfbef | None | 20 s; shed 24% | 9.0; 1.0 | 471 million; 5,873 |
| 12 | 1fd9e99c | A zone | 31 s | 14.6; 1.6 | 598 million; 6,100 |
| 12 | 49ccfca6 | A zone | **6.7 s: held** | 12.2; 1.36 | 598 million; 6,118 |

In the last, four nodes lost power for 44 s. All 138 pages were right in each form, in 262 ms at the median and 2.5 s at the p99 with the zone down. Copies were whole 41 s after its return. That day lasted only 160 s, and the sweepers' lag grew throughout.

Six nodes are the first step, and never held, so twelve weren't given five times the day. The ratios flatter a full cluster: the sweepers' calls give way there, and on the six they took 0.9 µs a record, against 2.1 on three. A pack had 517 copies on three nodes, 246 on six and 182 on twelve. At the rate of the last run, ten times the day needs 48 nodes.

## Overload

Three nodes were pinned to some of their eight cores, so that the tunnel had others, and given a surge of two minutes.

| Cores | Commit | Offered | Result |
| --- | --- | --- | --- |
| 3 | 88daad5c | 400,000, then about 1.16 million | Hardly an overload: 6.5 µs a record, and under 14 s behind on the sender that was watched |
| 2 | cd3072fc | 350,000, then 1.38 million | About half of that was saved after a minute. All was saved 47 s after the surge, and all 187 million read back. No wrong answer of 728. |

## What went wrong in the runs themselves

- In the first two runs at the peak and the first at 2.5 times, all shards paged and deployed at the same moments, in bursts of 8 to 30. Shards now take turns. So the later rows' gains aren't the fixes' alone.
- I stopped the nodes of the first overload while it was read back, so its read-back says nothing. One of its 14 senders had begun too late to take part, and the others' surge came 20 s late.
- I sized the disks for the retention and two periods, with no thought that expiry might lag.
- The summary prints "logs lost or changed: 0" also where nothing was read back. It does then fail the run.
- A shard that opens late moves its surge by as much. Give `offer` a time that is a minute away.
