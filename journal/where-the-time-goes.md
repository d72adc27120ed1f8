# Where the time goes

The main job is the whole day: 400 real recorders write 1.25 million records a second in 60,000 rooms, while on-call is paged and a node is lost. Each table here is of one run on separate machines, as `bench/machines/summary` prints it.

[The long day](the-long-day.md#where-the-time-goes) has the latest table, with old rooms on one machine.

## How it is measured

Every machine runs `bench watch --timeline`. Each second that reads the kernel's counts of CPU, stalls, network and disks, and each process's CPU. Every five it takes a node's metrics and its CPU profile, and twice a second a list of its goroutines, which shows what readers' calls wait for. Senders time a sample of their acknowledgements, and each question is a new process with `--timing`, which gives every moment to one wait, one call or its own work. All of it goes by the wall clock, and is cut into phases afterwards.

The machines are virtual, with eight cores of an AMD EPYC each. Their traffic goes through tunnels that use their own cores, and their speeds vary.

## The limits, and how they were counted

An idle round trip takes 2.4 ms here, and an fsync 2 ms.

| A page | Round trips | ms |
| --- | --- | --- |
| The process starts and ends, as on an idle machine | | 9 |
| TCP and TLS, to all nodes at once, with their signatures | 2 | 6 |
| A head | 1 | 2.4 |
| The flush: to a node, to the recorder, its pack and an fsync, its vouch, and back. The first blocks are read meanwhile. | 3 | 9 |
| A head, and the blocks that the flush has brought | 2 | 5 |
| Judging a usual room, whose 1,000 records come in one read, and replaying its culprit 64 times | | 2 |
| **With two hashes, or `--live`** | 8 | **33** |
| The registry, through a node and a recorder, and a last head | 4 | 10 |
| **Bare, or `agree`** | 12 | **43** |

The busiest room writes 14,000 records a second, and the ten busiest get 6% of the pages, so they set the p99. With a mark every 8,192 events such a page reads 33,000 records: 2 MB, and 17 ms of one core at half a microsecond each. **So the limit of the p99 is about 60 ms,** with any node down.

| Capture, for each node | Needed | Of one machine's |
| --- | --- | --- |
| Bytes received: 63 a record | 79 MB/s | The tunnel takes 0.9 cores for them |
| Bytes written: those to the log, and 29 a record in blocks | 115 MB/s | A fifth of the disk's time |
| Fsyncs: one for every 6 ms of packs, so one for 7,500 records | 167 a second | A third of the log's time |
| Cycles: [505 ns for a record in a pack](a-packs-cost.md#the-roofline), and about half as much for its block | 0.95 cores | An eighth |

So three nodes need **2.3 µs a record**. An acknowledgement needs half of a recorder's round of 250 ms, a round trip and an fsync: **130 ms**, and 255 at its p99. That round is a choice, which buys packs that are large enough.

## The first run at full size

17d4f93a, seed 9702, 120 s, once. Three nodes, two sweepers, 14 senders and one machine for PostgreSQL. It had no big room, no merging and no expiry. The node was silent while it was down. It had three pages a second where the day has one, and by a mistake all 14 senders paged at the same instants, so its questions came in bursts. **Nothing was lost of 189 million records, and none of 4,251 answers was wrong.** Three nodes of four cores [didn't hold the load at all](the-day-on-separate-machines.md).

| | The limit | Calm | Storm | Node down | Return |
| --- | --- | --- | --- | --- | --- |
| Seconds; pages | | 30; 204 | 29; 207 | 32; 225 | 29; 213 |
| **A page: typical; slowest 1%,** ms | 33 to 43; 60 | 151; 810 | 199; 2,306 | **479; 8,185** | 1,338; 5,733 |
| A healthy room: the same | 43; 60 | 163; 592 | 189; 1,916 | 916; 3,270 | 715; 7,692 |
| An acknowledgement: the same | 130; 255 | 200; 800 | 288; 1,664 | 432; 1,856 | 1,344; 16,384 |
| The nodes' µs a record | 2.3; with two, 1.5 | 11.1 | 12.3 | 8.9 | 12.0 |
| *A page's mean ms, of all; of the slowest twentieth* | | | | | |
| Its process's start and end | 9 | 44; 63 | 39; 70 | 43; 121 | 59; 155 |
| Connecting | 6 | 19; 27 | 23; 26 | 28; 35 | 46; 40 |
| Waiting for heads | 5 | 18; 30 | 28; 29 | 141; 213 | 612; 1,805 |
| ... for the room's recorders to flush | 9 | 49; 290 | 71; 165 | 151; 791 | 510; 1,549 |
| ... for the roll call | 0 to 10 | 17; 141 | 15; 30 | 152; 489 | 122; 339 |
| ... for blocks, checkpoints and marks | 2 | 21; 61 | 55; 398 | 125; 1,052 | 233; 901 |
| Computing, and calls that were given up | 2; 17 | 27; 56 | 77; 709 | 111; 1,387 | 76; 472 |
| *The nodes that are up: % of their cores* | | | | | |
| Computing | 12 | 58 | 66 | 69 | 64 |
| ... for packs; blocks and the index | 8; 4 | 19; 12 | 21; 13 | 21; 11 | 18; 10 |
| ... for the sweeper; the collector | | 13; 8 | 14; 10 | 13; 10 | 5; 10 |
| ... for questions; vouches, openings and repair | | 1; 4 | 3; 4 | 5; 7 | 6; 15 |
| Sending and receiving: the tunnel, and interrupts | 13 | 13 | 15 | 15 | 15 |
| Idle, or waiting for the disk | | 28 | 18 | 14 | 16 |
| *% of the time* | | | | | |
| The log is in an fsync | 33 | 28 | 35 | 34 | 38 |
| Some task waits for a core | | 30 | 37 | 35 | 32 |
| Most steps of questions that waited for a turn, in number | 0 | 0 | 0 | 27 | 55 |
| *Busy, % of their cores:* senders; sweepers | | 45; 36 | 50; 43 | 51; 35 | 58; 22 |
| The sweepers' longest lag, s | | 19 | 43 | 70 | 100 |

| The senders' stages, s | Half were done | 90% | The last | Up to 90%: senders; nodes busy, % | Why the last was last |
| --- | --- | --- | --- | --- | --- |
| Loading the rooms | 9.4 | 10.2 | 15.4 | 27; 59 | A slower machine: its host took 19% of its cores over the day, and the median's 3% |
| The day | 120 | 120 | 120 | 51; 78 | All go by the clock |
| Draining | 3.9 | 4.6 | 4.6 | 36; 71 | No tail. All waited for the nodes, which still shed rooms |
| Waiting for the sweepers | 62 | 63 | 64 | 5; 66 | No tail. All waited out their patience of 60 s |
| Reading back | 64 | 65 | 66 | 13; 86 | A tenth more records. The nodes were the limit |

The node that returned had all its copies after 63 s.

**Why the slowest pages were slowest.**

- *More work.* The three slowest with a node down were all of the busiest room, at 8 to 10 s. Half of that was their own work or calls that were given up, which `--timing` didn't yet tell apart, and a third their reads, which fits a pass over the room's whole history: the sweepers were 70 s behind with their marks.
- *Waiting for a busy node.* In the other rooms a page's heads took 144 ms with a node down and 560 in its return, though a head needs well under a millisecond of a node's CPU. Its flush took as long again.
- *A fault.* Each muster gave the silent node half a second.

## What that led to

| The table showed | Its cause | Change | By itself |
| --- | --- | --- | --- |
| Waiting, for a silent node | Each new process gave it half a second. | [It gets a call's usual time](time-to-a-page.md#a-node-that-has-gone-silent) where that loses nothing that a registry doesn't tell. | On four cores, the worst quarter's p99 went from 650 to 753 ms to 205 to 607, and `agree`'s from 732 to 756 to 140 to 585 |
| Waiting, for heads | Three overloaded nodes of a later run each had 0.72 heads at a time in the line for the roll's lock, and under 0.01 at work. That line lets one reader at a time wait among all the vouches, and a head joined it three times. | A person's call passes the line, and takes the lock three times in place of five. | Not measured alone |
| The same | Heads and a busy room's long reads shared one line of the scheduler, and one floor. On a full node that floor's debt stopped all pages, for up to 2 s. | Heads, marks and short reads are a class of their own. | On a simulated clock they don't wait beside three long questions. Not measured alone on machines |
| Busy: 2,400 packs and 250 vouches a second became 4,000 and up to 4,600 | Each roll call hurried all recorders' logs, and slow calls started more roll calls. | A token names the partitions that are wanted. | Not measured alone. The next run's packs had 517 and 512 records when calm and in the storm, in place of 414 and 361 |
| More work, in the busiest rooms | Their marks gave way to all else. | A lane that stores them even with no time to spare | Not measured alone |

**Wrong guesses.** That a head waited for a core: a call that does nothing took 8 ms on those nodes. That the sweeper's queue for marks was in the wrong order: it already took the busiest room first. That huge pages cost a question's start something on a virtual machine: three rounds of 60 questions took 36 to 46 ms with them, and 35 to 45 without.

## The same cluster after those

88daad5c, seed 9706, 160 s, once, with the senders paging in turn. Nothing was lost of 221 million records, and none of 4,961 answers was wrong. **It didn't hold with a node down:** just then the host took three to four cores from one of the two that were left. So its last two columns show an overload, and can't be set beside the first run's.

| | Calm | Storm | Node down | Return |
| --- | --- | --- | --- | --- |
| Seconds; pages | 40; 276 | 56; 393 | 42; 297 | 22; 168 |
| **A page: typical; slowest 1%,** ms | 129; 1,150 | 173; 1,023 | 423; 15,737 | 769; 18,453 |
| A healthy room: the same | 100; 716 | 161; 993 | 363; 1,825 | 460; 3,893 |
| An acknowledgement: the same | 184; 464 | 216; 576 | 832; 40,960 | 4,864; 27,648 |
| The nodes' µs a record | 9.0 | 12.1 | 7.1 | 9.6 |
| *A page's mean ms, of all; of the slowest twentieth* | | | | |
| Its process's start and end | 34; 50 | 35; 80 | 37; 62 | 48; 102 |
| Connecting | 17; 24 | 22; 21 | 44; 86 | 50; 41 |
| Waiting for heads | 13; 20 | 20; 34 | 138; 600 | 379; 875 |
| ... for the room's recorders to flush | 47; 361 | 46; 109 | 153; 482 | 452; 3,640 |
| ... for the roll call, or a load | 12; 83 | 12; 21 | 56; 284 | 73; 350 |
| ... for blocks, checkpoints and marks | 26; 67 | 38; 174 | 258; 3,323 | 239; 2,109 |
| Computing | 45; 188 | 46; 399 | 46; 69 | 115; 1,199 |
| *The nodes that are up: % of their cores* | | | | |
| Computing | 47 | 63 | 57 | 52 |
| ... for packs; blocks and the index | 19; 10 | 20; 11 | 18; 11 | 16; 9 |
| ... for the sweeper; the collector | 11; 1 | 20; 4 | 7; 4 | 3; 4 |
| ... for questions; vouches, openings and repair | 1; 3 | 2; 4 | 6; 9 | 8; 9 |
| Sending and receiving: the tunnel, and interrupts | 14 | 15 | 13 | 14 |
| Idle, or waiting for the disk; taken by the host | 35; 5 | 19; 5 | 18; 15 | 27; 8 |
| % of the time: the log is in an fsync; some task waits for a core | 31; 28 | 40; 37 | 52; 37 | 36; 30 |
| Most rooms shed, % | 0 | 0 | 49 | 72 |
| Busy, % of their cores: senders; sweepers | 43; 46 | 47; 50 | 47; 22 | 54; 20 |
| The sweepers' longest lag, s | 26 | 58 | 97 | 123 |

| The senders' stages, s | Half were done | 90% | The last | Up to 90%: senders; nodes busy, % |
| --- | --- | --- | --- | --- |
| Loading the rooms | 9.4 | 9.7 | 10.6 | 31; 66 |
| Draining | 6.4 | 12.6 | 12.9 | 34; 72 |
| Waiting for the sweepers | 48 | 53 | 53 | 8; 72 |
| Reading back | 70 | 74 | 74 | 12; 88 |

No stage had a tail of more than a second. The node that returned had all its copies after 50 s. The slowest pages, at 16 to 19 s, were again of the busiest room. A question that has used a second of a node's time or 16 MB counted as bulk, which gets 2% of a node that sheds. It now gets 10%: on a simulated clock 3 s of a node's work take 3.2 s, where they took 8.0. The price is that questions' floors come to 35% of a full node, where they were 25%.

## Twelve nodes at two and a half times the day

1fd9e99c, seed 9705, 160 s, once: before the changes to the lock, the tokens and the marks. Twelve nodes, four sweepers and 30 senders took 3.1 million records a second, and a zone of four nodes was lost. Nothing was lost of 598 million records, and none of 6,100 answers was wrong. The host took 38% of one node's cores. That one and three others asked at times for up to a fifth of the rooms to be shed.

| | Calm | Storm | Zone down | Return |
| --- | --- | --- | --- | --- |
| Seconds; pages | 40; 87 | 38; 117 | 44; 120 | 38; 78 |
| **A page: typical; slowest 1%,** ms | 292; 2,427 | 400; 5,061 | 1,120; 7,067 | 2,821; 12,329 |
| A healthy room: the same | 182; 7,836 | 479; 8,978 | 1,186; 6,755 | 2,370; 42,668 |
| An acknowledgement: the same | 248; 1,472 | 336; 2,688 | 960; 6,400 | 928; 4,608 |
| The nodes' µs a record | 14.6 | 16.5 | 12.5 | 17.9 |
| *A page's mean ms, of all; of the slowest twentieth* | | | | |
| Its process's start and end | 78; 127 | 91; 161 | 84; 68 | 90; 145 |
| Connecting | 34; 35 | 59; 71 | 55; 50 | 103; 73 |
| Waiting for heads | 37; 39 | 150; 495 | 417; 1,228 | 2,413; 5,370 |
| ... for the room's recorders to flush | 217; 1,037 | 278; 1,492 | 519; 3,591 | 345; 233 |
| ... for the roll call, or a load | 24; 85 | 151; 2,103 | 115; 235 | 367; 1,350 |
| ... for blocks, checkpoints and marks | 30; 85 | 81; 734 | 115; 140 | 289; 2,872 |
| Computing | 70; 406 | 99; 789 | 88; 71 | 214; 1,428 |
| *The nodes that are up: % of their cores* | | | | |
| Computing | 48 | 55 | 61 | 63 |
| ... for packs; blocks and the index | 16; 6 | 17; 8 | 19; 9 | 15; 7 |
| ... for the sweeper; the collector | 9; 6 | 8; 7 | 6; 8 | 6; 9 |
| ... for questions; vouches, openings and repair | 0; 8 | 1; 11 | 1; 15 | 1; 20 |
| Sending and receiving: the tunnel, and interrupts | 18 | 18 | 20 | 17 |
| Idle, or waiting for the disk; taken by the host | 29; 8 | 23; 6 | 19; 2 | 18; 5 |
| % of the time: the log is in an fsync; some task waits for a core | 33; 33 | 34; 36 | 32; 37 | 37; 34 |
| Most rooms shed, % | 20 | 20 | 20 | 20 |
| Busy, % of their cores: senders; sweepers | 63; 52 | 69; 70 | 68; 52 | 71; 52 |
| The sweepers' longest lag, s | 46 | 82 | 128 | 164 |

Loading the rooms took half, 90% and all of the senders 20, 21 and 21 s, draining 1.4, 2.5 and 2.9, and reading back 50, 51 and 56. The last to read back had a tenth more records. In the return 24 heads at a time stood in the line for the rolls' locks.

## Thirty minutes, with merging and expiry

83ecfbef, seed 9712, once: the usual load on six nodes and two sweepers, with 12 minutes of retention. **It failed.** Expiry fell behind, and the disks filled in the twentieth minute, just after a node was cut off. So the last two columns show stalled capture, and nothing was read back. None of 12,094 answers was wrong. One of the 14 senders left no figures. The second column is the storm and the eleven minutes after it.

| | Calm | Storm | Node down | Return |
| --- | --- | --- | --- | --- |
| Seconds; pages | 450; 993 | 679; 1387 | 122; 218 | 549; 1112 |
| **A page: typical; slowest 1%,** ms | 286; 4,623 | 561; 10,154 | 2,134; 28,402 | 13,744; 119,896 |
| A healthy room: the same | 269; 2,187 | 693; 19,927 | 1,959; 22,034 | 5,385; 62,035 |
| An acknowledgement: the same | 216; 1,984 | 272; 2,176 | 1,856; 360,448 | 344,064; 720,896 |
| The nodes' µs a record | 23.3 | 28.2 | 23.3 | 23.1 |
| *A page's mean ms, of all; of the slowest twentieth* | | | | |
| Its process's start and end | 63; 192 | 67; 174 | 76; 174 | 129; 177 |
| Connecting | 33; 44 | 41; 48 | 68; 40 | 137; 167 |
| Waiting for heads | 38; 66 | 106; 240 | 665; 942 | 4,742; 15,938 |
| ... for the room's recorders to flush | 124; 660 | 196; 486 | 1,172; 4,902 | 5,646; 7,496 |
| ... for the roll call, or a load | 28; 72 | 48; 226 | 68; 130 | 122; 191 |
| ... for blocks, checkpoints and marks | 94; 718 | 568; 6,792 | 1,777; 12,340 | 7,032; 36,326 |
| Computing | 151; 1,265 | 268; 1,826 | 413; 1,833 | 850; 1,910 |
| *The nodes that are up: % of their cores* | | | | |
| Computing | 56 | 69 | 68 | 66 |
| ... for packs; blocks and the index | 13; 18 | 13; 19 | 12; 15 | 10; 11 |
| ... for the sweeper; the collector | 10; 4 | 11; 8 | 8; 10 | 3; 9 |
| ... for questions; vouches, openings and repair | 1; 9 | 4; 11 | 7; 14 | 8; 21 |
| Sending and receiving: the tunnel, and interrupts | 13 | 14 | 15 | 16 |
| Idle, or waiting for the disk; taken by the host | 25; 7 | 15; 3 | 14; 3 | 12; 3 |
| % of the time: the log is in an fsync; some task waits for a core | 37; 31 | 41; 34 | 39; 35 | 24; 32 |
| Most rooms shed, % | 20 | 20 | 33 | 88 |
| Busy, % of their cores: senders; sweepers | 59; 78 | 64; 83 | 67; 50 | 80; 17 |
| The sweepers' longest lag, s | 429 | 1,109 | 1,229 | 1,781 |

Even the calm minutes cost 23 µs a record, where the short runs cost 9 to 12, and the sweepers fell a second further behind with each second. So a page had ever more to compute: 151 ms in the mean and 1,265 in the slowest twentieth, against 45 and 188 in the short run.

## Six nodes beside a room of 400 million events

52f77e78, seed 9711, 300 s, once: the usual load on six nodes and four sweepers, with two pages a second. It has all the changes above, and is **the first here in which no room was shed with a node down.** Nothing was lost of 422 million records, and none of 5,701 answers was wrong. The last column is after all copies were whole.

| | Calm | Storm | Node down | Return | Afterwards |
| --- | --- | --- | --- | --- | --- |
| Seconds; pages | 75; 357 | 76; 343 | 78; 405 | 31; 117 | 40; 186 |
| **A page: typical; slowest 1%,** ms | 134; 1,156 | 167; 866 | 258; 2,784 | 283; 14,313 | 229; 3,676 |
| A healthy room: the same | 116; 542 | 165; 506 | 701; 1,602 | 244; 1,072 | 252; 1,385 |
| An acknowledgement: the same | 168; 864 | 184; 704 | 200; 864 | 208; 1,664 | 200; 1,792 |
| The nodes' µs a record | 13.0 | 18.4 | 17.6 | 23.1 | 23.6 |
| *A page's mean ms, of all; of the slowest twentieth* | | | | | |
| Its process's start and end | 41; 107 | 41; 75 | 40; 78 | 58; 213 | 46; 160 |
| Connecting | 19; 25 | 22; 27 | 28; 34 | 28; 34 | 28; 47 |
| Waiting for heads | 12; 16 | 21; 31 | 50; 80 | 35; 35 | 28; 38 |
| ... for the room's recorders to flush | 39; 187 | 53; 310 | 71; 435 | 102; 448 | 119; 1,236 |
| ... for the roll call, or a load | 9; 10 | 17; 71 | 138; 460 | 30; 81 | 24; 28 |
| ... for blocks, checkpoints and marks | 32; 325 | 28; 70 | 52; 190 | 238; 3,935 | 42; 99 |
| Computing | 64; 725 | 46; 254 | 55; 416 | 209; 3,036 | 54; 148 |
| *The nodes that are up: % of their cores* | | | | | |
| Computing | 34 | 49 | 56 | 63 | 63 |
| ... for packs; blocks and the index | 11; 5 | 11; 7 | 12; 7 | 11; 8 | 11; 8 |
| ... for the sweeper; the collector | 9; 1 | 20; 2 | 24; 3 | 24; 4 | 25; 4 |
| ... for questions; vouches, openings and repair | 1; 4 | 1; 5 | 1; 7 | 2; 11 | 3; 10 |
| Sending and receiving: the tunnel, and interrupts | 14 | 14 | 14 | 15 | 14 |
| Idle, or waiting for the disk; taken by the host | 48; 6 | 33; 6 | 28; 3 | 22; 1 | 21; 2 |
| % of the time: the log is in an fsync; some task waits for a core | 24; 20 | 31; 30 | 31; 32 | 32; 34 | 32; 33 |
| Most rooms shed, % | 0 | 0 | 0 | 0 | 0 |
| Busy, % of their cores: senders; sweepers | 54; 28 | 57; 53 | 58; 55 | 63; 69 | 61; 71 |
| The sweepers' longest lag, s | 62 | 69 | 144 | 120 | 160 |

| The senders' stages, s | Half were done | 90% | The last | Up to 90%: senders; nodes busy, % |
| --- | --- | --- | --- | --- |
| Loading the rooms | 8.9 | 9.6 | 10.1 | 31; 51 |
| Draining | 0.3 | 0.4 | 0.5 | 33; 74 |
| Reading back | 37 | 41 | 42 | 31; 86 |

No stage had a tail of over a second. The node that returned had all its copies after 31 s.

With the node down, the typical page took 229 ms with two hashes, 190 under `--live` and 702 bare. **The bare ones and `agree` still gave the silent node its half second,** as they must beside a recorder with no registry, and the big room's have none. In the second run, where all had one, the typical healthy room's roll call took 114 ms. The slowest page of each of the first four phases was of one of the 22 busiest rooms. The nodes spent a quarter of their cores on the sweepers, which is over twice what the packs took.

## Twelve nodes again, on the last code

49ccfca6, seed 9714, 160 s, once: the same sizes and fault as [the earlier run of twelve](#twelve-nodes-at-two-and-a-half-times-the-day), on other machines. Nothing was lost of 598 million records, none of 6,118 answers was wrong, and no room was shed. **With the zone down a typical page went from 1,120 ms to 262, and its p99 from 7,067 to 2,451.** In the return they went from 2,821 and 12,329 to 328 and 2,928, and a page's heads from 2,413 ms to 57. That is all the changes together, and the earlier run had a far slower node.

| | Calm | Storm | Zone down | Return |
| --- | --- | --- | --- | --- |
| Seconds; pages | 40; 96 | 38; 105 | 44; 129 | 38; 81 |
| **A page: typical; slowest 1%,** ms | 230; 1,447 | 213; 2,465 | 262; 2,451 | 328; 2,928 |
| A healthy room: the same | 185; 774 | 181; 2,073 | 224; 983 | 410; 3,393 |
| An acknowledgement: the same | 224; 1,216 | 232; 1,280 | 248; 1,280 | 272; 1,792 |
| The nodes' µs a record | 12.2 | 13.8 | 10.4 | 17.3 |
| *A page's mean ms, of all; of the slowest twentieth* | | | | |
| Its process's start and end | 80; 197 | 80; 210 | 80; 424 | 86; 188 |
| Connecting | 30; 30 | 28; 37 | 30; 44 | 36; 53 |
| Waiting for heads | 19; 25 | 19; 49 | 36; 32 | 57; 42 |
| ... for the room's recorders to flush | 131; 865 | 120; 1,159 | 98; 628 | 153; 1,106 |
| ... for the roll call, or a load | 6; 9 | 7; 26 | 30; 35 | 40; 8 |
| ... for blocks, checkpoints and marks | 26; 26 | 21; 68 | 63; 622 | 41; 80 |
| Computing | 43; 16 | 38; 151 | 48; 282 | 64; 328 |
| *The nodes that are up: % of their cores* | | | | |
| Computing | 40 | 45 | 51 | 58 |
| ... for packs; blocks and the index | 15; 7 | 15; 8 | 14; 8 | 16; 9 |
| ... for the sweeper; the collector | 8; 1 | 12; 2 | 17; 2 | 12; 3 |
| ... for questions; vouches, openings and repair | 0; 6 | 0; 6 | 0; 6 | 0; 14 |
| Sending and receiving: the tunnel, and interrupts | 18 | 18 | 18 | 18 |
| Idle, or waiting for the disk; taken by the host | 36; 9 | 33; 5 | 30; 3 | 21; 3 |
| % of the time: the log is in an fsync; some task waits for a core | 34; 31 | 32; 33 | 31; 34 | 38; 39 |
| Most rooms shed, % | 0 | 0 | 0 | 0 |
| Busy, % of their cores: senders; sweepers | 62; 48 | 64; 77 | 60; 72 | 70; 73 |
| The sweepers' longest lag, s | 28 | 40 | 78 | 114 |

| The senders' stages, s | Half were done | 90% | The last | Up to 90%: senders; nodes busy, % |
| --- | --- | --- | --- | --- |
| Loading the rooms | 14.5 | 14.7 | 14.8 | 30; 58 |
| Draining | 0.5 | 1.1 | 2.1 | 35; 70 |
| Reading back | 32.5 | 33.0 | 33.5 | 34; 85 |

No stage had a tail of over a second, and all copies were whole 41 s after the return. The bottleneck has moved: **the flush is now the largest part of the slowest pages in every phase.**

## Thirty minutes with no expiry

f824ec3f, seed 9713, once: the usual load on twelve nodes of six cores, with four sweepers. A node was cut off and returned, and later one was replaced by an empty one. Nothing was lost of 2,304 million records, and none of 13,037 answers was wrong. Four questions got an error or no answer in time.

| | Calm | Storm | Node down | Return | Whole | Node lost | Refill | Whole |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seconds; pages | 450; 1056 | 443; 939 | 182; 371 | 115; 243 | 31; 81 | 56; 96 | 380; 792 | 144; 297 |
| **A page: typical; slowest 1%,** ms | 210; 3,963 | 459; 37,761 | 630; 5,438 | 557; 5,027 | 486; 4,855 | 574; 16,433 | 565; 10,746 | 541; 8,455 |
| A healthy room: the same | 207; 2,344 | 503; 4,225 | 808; 8,077 | 653; 5,508 | 565; 25,480 | 726; 6,064 | 1,076; 8,772 | 1,009; 6,323 |
| An acknowledgement: the same | 184; 3,072 | 232; 3,328 | 256; 3,968 | 224; 2,944 | 200; 1,792 | 224; 3,072 | 232; 6,656 | 216; 5,120 |
| The nodes' µs a record | 21.3 | 29.8 | 29.0 | 31.8 | 29.8 | 30.0 | 33.1 | 32.1 |
| *A page's mean ms, of all; of the slowest twentieth* | | | | | | | | |
| Its process's start and end | 68; 229 | 84; 260 | 84; 186 | 68; 194 | 66; 148 | 91; 386 | 84; 281 | 101; 318 |
| Connecting | 31; 76 | 41; 58 | 49; 93 | 35; 52 | 30; 27 | 36; 45 | 42; 46 | 32; 49 |
| Waiting for heads | 30; 99 | 50; 81 | 127; 621 | 67; 66 | 32; 41 | 54; 29 | 92; 102 | 44; 55 |
| ... for the room's recorders to flush | 203; 2,236 | 281; 1,680 | 283; 1,382 | 187; 393 | 196; 1,175 | 240; 1,100 | 279; 1,747 | 408; 4,638 |
| ... for the roll call, or a load | 32; 215 | 30; 54 | 43; 235 | 33; 58 | 17; 22 | 24; 14 | 30; 28 | 25; 45 |
| ... for blocks, checkpoints and marks | 50; 242 | 435; 6,414 | 190; 927 | 223; 1,294 | 132; 593 | 396; 5,095 | 318; 2,832 | 217; 469 |
| Computing | 81; 366 | 283; 3,035 | 212; 1,167 | 349; 2,288 | 288; 1,334 | 395; 3,413 | 354; 2,809 | 346; 784 |
| *The nodes that are up: % of their cores* | | | | | | | | |
| Computing | 37 | 52 | 55 | 56 | 51 | 57 | 58 | 56 |
| ... for packs; blocks and the index | 9; 4 | 10; 6 | 10; 6 | 10; 6 | 9; 5 | 9; 5 | 9; 5 | 9; 5 |
| ... for the sweeper; the collector | 12; 1 | 16; 3 | 18; 3 | 17; 3 | 16; 3 | 19; 3 | 17; 4 | 18; 4 |
| ... for questions; vouches, openings and repair | 0; 6 | 3; 12 | 2; 13 | 2; 15 | 2; 13 | 2; 14 | 2; 17 | 2; 14 |
| Sending and receiving: the tunnel, and interrupts | 16 | 17 | 17 | 17 | 16 | 17 | 17 | 17 |
| Idle, or waiting for the disk; taken by the host | 41; 8 | 25; 7 | 22; 7 | 24; 4 | 31; 3 | 24; 3 | 23; 3 | 26; 3 |
| % of the time: the log is in an fsync; some task waits for a core | 26; 27 | 35; 38 | 36; 40 | 33; 37 | 28; 33 | 30; 37 | 34; 37 | 30; 36 |
| Most rooms shed, % | 20 | 20 | 20 | 11 | 0 | 0 | 20 | 0 |
| Busy, % of their cores: senders; sweepers | 61; 65 | 68; 93 | 69; 94 | 68; 92 | 67; 78 | 70; 95 | 69; 95 | 70; 95 |
| The sweepers' longest lag, s | 137 | 550 | 729 | 847 | 878 | 934 | 1,312 | 1,453 |

Loading the rooms took half, 90% and all of the senders 10.9, 11.0 and 11.1 s, draining 0.5, 1.1 and 1.3, and reading back 172, 190 and 194. Why the last to read back was last wasn't found: it had no more records. All copies were whole 114 s after the return, and 380 s after the empty node's start. The sweepers' cores were full for most of it, and they ended 24 minutes behind.

## What stands in the way

A typical calm page takes three to eight times its limit, and the slowest 1% thirteen times or more. With a node down the best of these runs has a p99 of 2.5 s, where the goal is 150 ms. Three nodes take four times their limit in a short run, and more nodes take five to fourteen times it. None is within twice the limit.

| In the way | The measurement | What it would take |
| --- | --- | --- |
| **The sweepers don't keep up,** so the busiest rooms have no recent marks, and their pages are the slowest 1%. | Their lag grows by 0.7 to 1 s a second with two of them, and by 0.5 to 0.8 with four. A page costs about 2 µs of CPU for each record past the last mark, and its nodes must spell them all. Of six runs, five had their slowest page with a node or a zone down in one of the 22 busiest rooms. | Marks that cost a fraction of a visit, as from the stream's own comparison. Even with them such a page needs marks every few thousand records to meet 150 ms. |
| **The nodes have no core to spare,** and Go has no priorities. A page makes 8 to 12 calls in a row, and with a node down each needs both of the others. | Some task waits for a core for 30 to 40% of the time. A call that does nothing takes 2 ms in a calm node and about 10 in a full one. A page's heads then take 140 ms, nearly all of it waiting for the roll's lock or for a turn, though that lock is held for under a tenth of the time. | Less work, of which a sixth to two fifths is for the sweepers, or heads that take no lock. More threads [didn't help](time-to-a-page.md#under-the-whole-days-load). |
| **The flush** is an acknowledgement and a vouch of three to five recorders, and takes as long as the slowest. | 35 ms as a rule on three calm nodes, 112 at the 95th percentile and 386 at the 99th. On twelve it is 0.6 to 1.2 s of the slowest twentieth of pages. | Its tail wasn't traced. The senders' own process, with 28 recorders and the generator in one heap, may be part of it. |
| **A silent node,** beside any recorder with no registry | Half a second for each bare page and each `agree` | Only that node may know such a recorder, so a shorter wait could change an answer. |
| **A new process** for each question | It takes 30 ms to start and end on a sender's machine, and 16 to connect, against 9 and 6. | `serve`, which keeps its connections. That wasn't measured. |
| **The machines** | In each of five runs the host took 2.4 to 5.1 of some node's eight cores for ten seconds. | Each figure here is of one run, and differences under a factor of two say little. |
