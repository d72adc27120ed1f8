# Restarts and refills at the full load

[Repair](repair.md) was built at a tenth of the load on one machine. On separate machines under a million records a second, a killed node took 8.6 s to be ready, an empty one refilled at 84 MB/s, and four nodes once buried themselves in their own repairs.

The figures here are from three nodes on AMD EPYC virtual machines with a tunnelled network, under `bench load --small --replicas 3,4,5` from 400 senders in 60,000 rooms, with a sweeper. The machines' hosts were shared. A refill is timed from the start of `splitpoint node`, after `kill -9` and the removal of its `data`. Unless it says otherwise the nodes have eight cores, and the load is a million records a second.

## Giving way to capture

A fixed share for repair is too much in an overload and too little otherwise. So all work that can wait runs in steps of some milliseconds, and after each rests as long again for every 50 ms that a pack takes on that node (`leisure.go`). A calm pack takes 5 to 10 ms. That one measure shows a shortage of cores, of memory and of the disk's time alike.

| What was wrong with the first version | Change |
| --- | --- |
| An import's own fsync slows the packs, so a refill throttled itself. | Imports count 250 ms. |
| A round that gives way takes many seconds, and it also carried the count by which peers recognise an old disk. | That has a loop of its own. |
| A node learned that it had missed packs only from its next round, up to a minute later, and each hole takes memory. | Holes cut the rest to an eighth. |
| Sweepers waited at the same gate, and after an outage listed splits up to 50 s late. | They count 2 s. |

## A restart that copies nothing

A restarted node used to copy all that it had missed before it voted. That is three seconds of records in each of 240,000 logs, which its peers must first encode.
But it needn't hold those to vote, since two other nodes do. The copying only covered a rollback too short for any witness: records that it had acknowledged, and forgotten.

Those are on one of its peers too. So once the peers have repaired *each other* since its start, all that it ever acknowledged is on two homes without it. It asks them to as it starts, and they do it while it replays its log. With a peer down, or with two copies, it copies first as before.

| From the start of the process until `ready` | Seconds |
| --- | --- |
| Copying first (`c19e4b0`) | 8.6 |
| Four cores and 750,000 records/s (`0c4ca0b`): started at once, and after 10 s | 1.9, 4.4 |
| `faa8e9e`: started at once, three times | 2.5, 2.2, 1.9 |
| ... with an empty page cache, and after 10 s | 2.1, 3.6 |
| `cd43d64`: started at once, three times; after 30 s | 1.3, 1.4, 1.8; 3.7 |
| ... two of the three at once, with empty page caches | 3.7, 3.9 |
| `7a97546`: at once; with an empty page cache | 1.9; 2.3 |
| ... all three at once, with empty page caches | 5.2, 5.1, 5.3 |
| `cdeead2`, on other machines: at once, three times; with an empty page cache; after 10 s | 2.0, 1.6, 2.5; 2.4; 2.8 |

What is left is the replay of the write-ahead log. A node that restarts while another is refilling must still copy first, and that once took 25 s. After a power loss on all of four nodes, one of them emptied, the other three took 11 to 17 s.

## Refilling

The disk wrote 249 MB/s for `dd` with fsync. Capture alone writes 100 to 110 MB/s to it, mostly the write-ahead log, and goes on doing so during a refill.

| Until `ready`, with 3 s of claims before the first block | MB | Seconds | MB/s, overall and while all streams run |
| --- | --- | --- | --- |
| One connection to each peer (`faa8e9e`) | 2,731 | 45.1 | 61, 75 |
| From here on with a retention of two minutes: floors in bulk | 1,845 | 34.7 | 53, 79 |
| Four connections to each peer, long logs shared among them | 1,803 | 31.0 | 58, 90 |
| **Rounds pass over groups that another has taken**, three runs | 1,856, 1,870, 1,899 | 23.9, 36.0, 26.4 | 78, 52, 72; up to 100 |
| Eight connections, two runs | 1,870, 1,934 | 32.6, 27.2 | 57, 71 |
| Four, and recorders spare the node | 1,942 | 17.9 | 108, 125 |

I expected the imports' fsyncs or the peers' reads to be the limit. The goroutines said otherwise: twelve of sixteen streams were waiting for a reply that the peer had already made. Plain TCP from both peers, under the same load, gave 93 MB/s over one connection each and 189 over four.

With the connections fixed, the second half of a refill ran at half the speed of the first. One peer's round had caught up with the other's, and from then on waited for its turn at every group.

**Sparing the node lost**, though it is the only row that reaches half the disk's speed. The node asked recorders, in its vouch, for only the packs that the others couldn't save, so that it got the rest as blocks at an eighth of the bytes.
But it was whole only after 30.8 s, against 28.9 to 39.1 without, and the p99 of acknowledgements was 214 to 356 ms. Worse, it still got 12% to 16% of the records whenever a peer hiccuped. Each such pack leaves a hole in every log, and no hole is filled until the round ends, which on a real disk is hours away.

With three groups under way for each peer, and the default retention:

| | MB | Seconds until `ready`, and until `status --wait` returns | MB/s until `ready` |
| --- | --- | --- | --- |
| A small node (`cd43d64`) | 93 | 4.4, 6.3 | |
| The peers' blocks are in their page caches (`cd43d64`) | 4,566 | 41.7, 43.8 | 109 |
| ... again (`7a97546`) | 5,255 | 64.5, 69.0 | 81 |
| Their caches are emptied each second, for the first minute (`cd43d64`) | 6,405 | 141.3, 143.8 | 45; 33 until the caches were warm again |
| **... all along, with readahead** (`7a97546`) | 3,241 | 56.2, 60.9 | 58 |
| `cdeead2`, on other machines and a disk of 229 MB/s: a small node | 92 | 5.3, 8.9 | |
| ... from the peers' page caches | 3,176 | 44.0, 48.1 | 72 |
| ... from their disks | 3,897 | 55.2, 58.1 | 71 |

**That misses half the disk's speed.** It would be 125 MB/s, and with capture's own writes 94% of the disk. The runs at 81 and 72 began at 120 to 140, and gave way when packs on that node reached 560 to 900 ms.
Capture held its rate throughout. In the last four large refills the typical second's p99 of acknowledgements was at most 432 ms in any ten, against 90 to 160 when calm. A refilling node reached 2,053 MiB, and a peer 2,014.

### Only a test fits in the page cache

All earlier figures, the 84 MB/s too, were of blocks that the peers still had in memory. A week's history isn't there. A refill goes room by room, and a room's blocks are about a kilobyte each and far apart, so each was a read of its own that waited for the one before.
The disk gave 19,000 such reads a second to four readers and 74,000 to 32. So a long read now announces all its blocks to the kernel first.

That doubled the speed, and moved the limit to the peers' disks: each reads 120 to 200 MB/s of whole pages to send 30. Sorting each batch of blocks by room would let neighbours share pages, but only while the cache holds many rooms' whole histories, so only in a test.
The cure is to send the files in order. The receiver then meets each room once in every reply, and today that costs a write of the room to the index for each block. It wasn't built.

### A cluster older than its retention

No test had refilled one, though every real cluster is one after a week. Reading the code showed two faults.

- Every log has a floor there, and each took a call and a write of its whole room, before the node could acknowledge anything. Floors now come for 512 rooms a call.
- Records that expired on the peer after they were listed failed the round, which began again by comparing every room. A reply now says which parts it answers in full, and only the rooms that have lost some are compared again.
