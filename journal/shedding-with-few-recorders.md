# Shedding with few recorders, and saving a room first without it

## The problem

[Shedding](one-scheduler.md) went by the queue in the nodes. A recorder has only a few packs under way, so with two recorders, or eighteen, that queue stayed short while all rooms fell minutes behind. `record` shed nothing. A room was saved first only while the nodes shed, and [even then slowly](bugs/busy-room-that-is-shed-cannot-be-asked-about.md). `status` called the other rooms current, whatever they were.

## What was built

- **A question puts its partition first by itself** (`send/flow/asked.go`), for two minutes. Its logs send their whole backlog, and each window is twice as large for them. That needs no shedding, so it also holds for an import and for a recorder that is stopping.
- **A recorder tells of the queue on its own side,** in its vouches, if the cluster has under 64 recorders. Before any shedding that is its records' wait, once that is 10 s and saving has been slow for 15. During shedding it is what saving takes past half a second. A node takes the median for its queue if that is longer, and if packs have kept its cores busy in the last 10 s.
- **`record` on a pipe sheds.** It had been left out, because a full spool holds up its writer, but shedding ends when a spool is three quarters full. It now ends at three quarters of the limit on ended runs too.
- **`status` gives the other rooms' wait,** by the middle recorder's last batch.

## Measured

Two Go recorders offered 30,000 events a second each, in 2,000 rooms, to three nodes with 3% of a core each. Each row is one run of about 150 s on three shared cores, so only the trends count. The first had 4%.

| The nodes' queue is | Shed | Thousands saved a second, by one recorder | Rooms within 10 s at the end |
| --- | --- | --- | --- |
| Their own, which no longer reads as zero during a long pack | 0 to 25% | About 16 | 0 |
| Also the recorders', past a whole round, in seconds in which the node is saturated | 45 to 65% | 10 to 17 | 0 |
| The same, past two thirds of a round | 50 to 70% | 5 to 17 | 0 |
| **The same, for 10 s after the node was saturated** | 45 to 75% | 9 to 20 | 335, and rising |

**Wrong guess: the measure was at fault.** A pack that takes over 250 ms makes the queue read as zero. Mending that changed little, and was dropped: the queue really lies in the recorders.

**Wrong guess: a busy node is saturated each second.** With few packs its time on them went from 0 to 214% between seconds. Each quiet second released rooms, so the kept ones just held their distance.

The kept rooms begin about 35 s behind, and send at most twice what comes, so the first were current only after 100 s. With twenty recorders the nodes' own queue was enough. Counting the recorders' too had about as many rooms current (660 and 700), 15 s sooner, and saved about 7% less. A `record` beside them held 20 of its 40 rooms back, and saved one when that was asked about. No run was made at full speed. With 64 recorders or more, the level is set as before.
