# Where the time goes

The main job is the whole day: 400 real recorders write 1.25 million records a second in 60,000 rooms, while on-call is paged and a node is lost. Each table here is of one run on separate machines, as `bench/machines/summary` prints it.

## How it is measured

Every machine runs `bench watch --timeline`. Each second that reads the kernel's counts of CPU, stalls, network and disks, and each process's CPU. Every five it takes a node's metrics and its CPU profile. Senders time a sample of their acknowledgements, and each question is a new process with `--timing`, which gives every moment to one wait, one call or its own work. All of it goes by the wall clock, and is cut into phases afterwards.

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

17d4f93a, seed 9702, 120 s, once. Three nodes, two sweepers, 14 senders and one machine for PostgreSQL. It had no big room, no merging and no expiry. The node was silent while it was down. **Nothing was lost of 189 million records, and none of 4,251 answers was wrong.** Three nodes of four cores [didn't hold the load at all](the-day-on-separate-machines.md).

| | The limit | Calm | Storm | Node down | Return |
| --- | --- | --- | --- | --- | --- |
| Seconds; pages | | 30; 204 | 29; 207 | 32; 225 | 29; 213 |
| **A page: typical; slowest 1%,** ms | 33 to 43; 60 | 151; 810 | 199; 2,306 | **479; 8,185** | 1,338; 5,733 |
| A healthy room: the same | 43; 60 | 163; 592 | 189; 1,916 | 916; 3,270 | 715; 7,692 |
| An acknowledgement: the same | 130; 255 | 200; 800 | 288; 1,664 | 432; 1,856 | 1,344; 16,384 |
| The nodes' µs a record | 2.3; with two, 1.5 | 11.1 | 12.8 | 8.9 | 12.6 |
| *A page's mean ms, of all; of the slowest twentieth* | | | | | |
| Its process's start and end | 9 | 44; 63 | 39; 70 | 43; 121 | 59; 155 |
| Connecting | 6 | 19; 27 | 23; 26 | 28; 35 | 46; 40 |
| Waiting for heads | 5 | 18; 30 | 28; 29 | 141; 213 | 612; 1,805 |
| ... for the room's recorders to flush | 9 | 49; 290 | 71; 165 | 151; 791 | 510; 1,549 |
| ... for the roll call | 0 to 10 | 17; 141 | 15; 30 | 152; 489 | 122; 339 |
| ... for blocks, checkpoints and marks | 2 | 21; 61 | 55; 398 | 125; 1,052 | 233; 901 |
| Computing | 2; 17 | 27; 56 | 77; 709 | 111; 1,387 | 76; 472 |
| *The nodes that are up: % of their cores* | | | | | |
| Computing | 12 | 59 | 67 | 69 | 66 |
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

- *More work.* The three slowest with a node down were all of the busiest room, at 8 to 10 s. Half of that was their own work and a third their reads, which fits a pass over the room's whole history: the sweepers were 70 s behind with their marks.
- *Waiting for a busy node.* In the other rooms a page's heads took 144 ms with a node down and 560 in its return, though a head needs well under a millisecond of a node's CPU. Its flush took as long again.
- *A fault.* Each muster gave the silent node half a second.
