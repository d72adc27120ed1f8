# A store whose retention is full

The store had been tested young. With its retention full and small disks, expiry fell behind, the index ran through the reserve, and a backlog never fitted again. Each figure is one run, of three real nodes on four cores of a busy machine, unless it says otherwise.

## Expiry has a deadline

A pass used to rest, to keep to a tenth of a core. It now asks the scheduler for each room. On its pace it takes spare time, and behind it four cores at any load, since expiry is part of what capture costs.

[The soak](../experiments/steady/README.md) had 300 new rooms a second, a sweeper and a retention of 60 s, for 200 s:

| | v0.6 | Now |
| --- | --- | --- |
| The latest file, sampled every 20 s | 53 s, and growing | 5 s, and flat |
| Blocks on a node | 59 to 76 MB | 45 to 63 MB |
| The slowest acknowledgement in 5 s: usual, worst | 0.28, 0.50 s | 0.27, 0.45 s |
| Records that were read back at the end; lost | 1,224,252; none | 1,235,553; none |

## The index books its space

| Option | Outcome |
| --- | --- |
| Keep as much free as the index takes | Not built. A node with 14 MB of marks and 8 MB free would refuse writes that fit. |
| Skip the marks' rewrite without twice their room | Ends that one failure, but replaced values then stay on a crowded disk. |
| Compactions wait, and nothing else changes | A flush still filled the disk. |
| Size tables, levels and buffers by the reserve, owe the buffers, and book each compaction | Passed its tests, but a real node still failed within 9 s. |
| **Also owe what the index has yet to be given, and measure again once an eighth of what was left is booked** | The least free was 2.8 MB of a reserve of 6.4, and all 30,000 rooms were saved. |

I had missed that claims, notes and drafts wait in memory, and that a pinched store gives them all to the index at once. The last row's two changes weren't measured apart.

A compaction that waits hung the start, since `pebble.Open` waits for it. Failing the store there instead failed about 40 of 250 crowded schedules. So at a start it goes ahead, as all did before.

## A backlog is gathered

| Option | Outcome |
| --- | --- |
| Keep a quarter of the disk free for merges | The backlog still grew. A merge joins only one period. |
| Have recorders send in step | Not built. One that was cut off alone can't. |
| Merge across periods | Not built. Every record in the older files would stay longer. |
| **Join only a room's blocks that have the same times, and let `reclaim` free the old ones** | 3,343 records waited when there was room again, and the usual 160 after 50 s. Without it 5,681 became 21,542. |

In that run the blocks then stayed at 23 MB, where they had taken 14. In another, with a backlog of 769, they went back to 13. I didn't find out why.

It runs only with under a quarter of the disk free, since waste isn't reclaimed sooner. It wasn't timed at the full size, and has one goroutine.

## When retention begins

Only the recorder knows when a record is saved. So it sends a run again to a node whose copy has waited for a second one, and the node renews it as it does a repeat. Expiry had no slack for the time between two copies, since a log is cut at a checkpoint as late as the end of the next period. I first gave it an eighth of a period, which broke the bound of two periods in a test. It is now a 32nd, and at least 2 s.
