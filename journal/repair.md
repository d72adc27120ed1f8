# Repair, and when a node may vote

Figures are from three node processes on one shared 32-core VM and one disk, at a load average of 30 to 60, which inflates times. Trust the ratios.

## Comparing nodes that never agree

Under load, two nodes always differ at the tails, so a Merkle tree over partitions would differ at every leaf. Instead a node reads each peer's feed of changed rooms, with two digests a room.
It asks for details only where a digest differs, and looks again after 250 ms before it copies, since most differences are packs on their way. In the runs below it copied 0 bytes.

| 100,000 records/s in 60,000 rooms, one node, 20 s | CPU for repair, both sides | All its CPU | Ack p99 |
| --- | --- | --- | --- |
| A round every 0.5 s | 12.8 s | 27.6 s | 146 ms |
| **Resting 30 times as long as comparing took, up to 15 s** | 3.5 s | 15.7 s | 98 ms |

(`splitpoint bench load --rate 100000 --rooms 60000 --senders 40`, with `restShare` at 0 and at 30.) The cost follows the number of rooms that change, not the records.
The price is that a third copy which a busy node missed can take as long as the rest to appear. The record is on two nodes meanwhile, and a peer that fails ends the rest. An idle cluster still compares twice a second.

That rest had a cost that I missed: on more than three nodes an emptied node waits for its peers' next rounds (see below), and the fault check measured 15 s for it, and 16 s more for `status --wait`. Whoever waits for a round now asks for it: on four nodes under 100,000 records/s, 2.6 and 3.2 s until ready (32 and 40 MB), and 2.2 and 4.0 s for the wait.

Having the recorder say whom it skipped would be cheaper, but a killed recorder says nothing, so this loop would be needed anyway.

### Digests were the wrong tool

The first check at full load, on eight machines, showed what the table hides. Comparing took about a fifth of a calm node's CPU. When a node was killed the longest wait for an acknowledgement rose from 160 to 650 ms, and when one went silent to 1,950 ms, 13 s after the fault: the moment when its peers gave it up. No recorder was waiting for the dead node. The failure woke every round on every node at once.

| Cause | Change |
| --- | --- |
| A busy room's digest never matches, so every round fetched every room's whole Head | The summary holds the positions themselves, a few bytes for each run. Only the claims keep a digest. |
| A round after a failure counted as urgent: eight workers for each peer, and all marks copied | Urgent only while the node can't vote. Otherwise one peer at a time, and marks only for rooms whose records were missing. |
| The feed kept a million changes, and the sweeper's reading made each room count once a second. A cursor a minute old was always lost, and the round listed every room. | Each room is in the feed once. |
| Peers made blocks of their drafts for as many callers as came | Half the cores, yielding after each room |

Afterwards, six nodes on four shared cores under 100,000 records/s in 30,000 rooms waited at most 90 ms when one was killed, 149 ms while it restarted and 141 ms while it refilled, against about 90 ms when calm. That is a tenth of the load, so it shows the storm gone and no more.

A node that is too slow misses packs in turn, and on real machines reached thirty holes in each log and 765 MB of extents. It now fetches nearby holes as one and rests an eighth as long. With a node paused four seconds in seven, its peers' CPU was the same before and after (36 s), so the first of those is unproven.

### Copies that feed an overload

Four 8-core nodes at a million records a second were about 70% busy. After one lost power, acknowledgements took 10 to 25 s for four minutes, also with all four back, and the nodes stored about twice their share. That broke promise 5.
Recorders sent records to a spare whenever a home was 60 ms late, or was being spared for being slow. Each such copy then had to be repaired and handed off, which made the nodes slower.

Now a slow home is used before any spare, early copies stop while packs take over 100 ms as a rule, and a hand-off rests twenty times its own length.

| Four nodes on one core each, 520,000 records/s, one killed for 10 s; one run each | Blocks stored | Longest wait after the kill, of every third second |
| --- | --- | --- |
| Before | 941 MB | 322 ms |
| After (`c19e4b0`) | 673 MB | 191 ms |

Neither run collapsed, so this shows the extra copies gone, and not that they were the whole cause.

## Refilling

Blocks are copied as they are, the next read overlapping the last import.

| Emptied node, until `ready` | Time |
| --- | --- |
| 106 MB in 6,000 rooms, idle; and 97 MB under 50,000 records/s | 1.8 s both |
| 803 MB in one room | 3.9 s: 206 MB/s, where `dd` with fsync wrote 288 MB/s |
| 100 MB in 60,000 rooms, comparing one chunk after another | 9.7, 11.1 and 14.1 s |
| The same, comparing eight groups at once | 5.7 to 6.1 s |

I had expected bytes to matter. With 240,000 logs of a dozen records the time goes to claims and the index: 15 to 20 s of CPU, half of it before the first block is copied. That row misses the 5 s target on this machine.
Dropping the rests between imports for a small store gained nothing (6.0 and 6.1 s), so they stay.

Two things brought that row under 5 s. Both peers' rounds had done the same work, so now they take turns at each group, starting from different ones. And one import at a time was bound by one core, not by the disk, so now half the cores import, and rest together. A turn is lost when its peer has been silent for a second: a paused peer used to hold one for eight.

| Three nodes sharing six cores, idle, 60,000 rooms | Until `ready` | The node's CPU |
| --- | --- | --- |
| Before: 25 MB, in memory | 5.1 s | 14.9 s |
| After: 92 MB, on the disk, three runs | 2.9, 3.2 and 3.4 s | 6.7 to 8.7 s |
| After: 632 MB, in memory, three runs | 7.2 to 8.0 s | 18.6 to 19.9 s |

## Restarting

A node that has only restarted holds all that it acknowledged, so it could vote at once. I kept the catch-up: it is what covers a rollback too short for the witnesses below. (It is now [mostly left to the peers](repair-under-load.md#a-restart-that-copies-nothing).)
The node stores its place in each peer's feed, and compares only what has changed since. The place is stored after that peer has witnessed the writes that it stands for, so a disk that has lost any of them is found out by the same peer, and lists everything.
Feeds live in memory, so after a power cut on all nodes every room is still compared.

## An old disk looks like a restart

A record acknowledged by A and B is safe from A's amnesia only if A hears from B before it votes. But if every restart needed every peer, a cluster with a dead node could never come back from a power cut.
So a node has to know whether it has forgotten anything.

| Witness | Misses |
| --- | --- |
| An identity file in the data | Any old copy |
| A count of boots | A copy taken while the node ran |
| The peers, told the commit count twice a second | The last half second |
| A file beside the data, written before each acknowledgement | The loss of the whole machine |

The last two together leave only a whole machine rolled back by less than half a second. The file costs one unsynced 25-byte write for each commit.
A bare count isn't enough either: a disk that was emptied counts from zero, and a copy from before would then look newer. Hence the generation.

Two cases came up only on rereading the quorum rule:

- A spare that lost a spilled record copies nothing, being no home, and so would be ready at once while one node held the only copy. It now waits until the others have repaired each other.
- Two nodes added to three are two non-voters of five, for as long as they fill. A node that no peer has ever seen has forgotten nothing, so it votes at once. Readers still need one home that has finished.
