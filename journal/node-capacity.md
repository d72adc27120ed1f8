# How much three small nodes can take

## The problem

Three machines of four cores saved 503,000 records a second, a quarter of what NATS JetStream did. Yet one node's store alone took
over 2 million ([ingest-cost.md](ingest-cost.md)). The question was where the rest went, and whether a node could do less.

All runs are `splitpoint bench load` with its defaults (400 senders, 60,000 rooms, payloads of 20-200 bytes) and a sweeper, on
separate virtual machines. They are single runs. The machines shared their hosts with others, and the same work took up to
half as long again from one node or minute to the next. Their network is a tunnel that took about a core of each node.
On the three that gave the figures below, the peer saved about 1.05 million of 1.25 million offered, in one short run. On three others it later saved
2.1 million flat out, where we did hardly better than here. So I was wrong, for an hour, to think that we had nearly caught up with it.
[Figures of earlier releases](earlier-figures.md#capture) has the final runs.

## It was a cliff, not a slope

| Offered, at e2406cd | Records a second on a node | CPU a copy | Acknowledgement p50 |
| --- | --- | --- | --- |
| 400,000 | All | 4.4-6.3 µs | 0.06-0.6 s |
| 750,000 | 450,000-790,000 | 3.3-5.8 µs | 4 s, and growing |
| 1,250,000 | 430,000-650,000 | 4.1-6.5 µs | 12 s, and growing |

A node hashes, parses, keeps and encodes an event once for all four replicas, but only if they bring it within moments of each other.
A profile shows how well that goes: hashing bodies takes 0.7 times as long as linking chains when all is shared. In an overload
it took 1.5 to 2.5 times as long. Each log sent its whole backlog in its turn, so a room's replicas came many seconds apart. Unshared
bodies also filled the drafts' memory, which shortened the drafts, which shared still less. Opening 240,000 logs at once was enough
of a backlog to start this.

So the largest gains were in the recorder.

| Change | What showed the need | Effect |
| --- | --- | --- |
| A backlog goes in slices of 1.5 s, oldest first (ece0313) | The above | 750,000 held |
| A backlog is one pack a round, with no streams (f09900f) | Flat out, p50 was 2.6 s and p99 17 s. A busy node takes one pack from each recorder in turn, and the further one fell behind, the more packs it made. | p99 4 s. Two of the nodes went from 3.2 µs a copy to 2.1. |
| Saturated nodes tell the median backlog, and recorders close half their distance from it (6d25395) | Equal slices keep any offset for ever: p50 6 s, p99 12 s | p50 5.6 s, p99 6.8 s, and hashing back to 1.0-1.2 times linking |
| A rush lasts as long as the load (37a5c6a) | It began and ended with every few packs, and each time left a hole in every log. One node reached 3.7 GB and 12 µs a copy. | 967,000 flat out for 210 s, with third copies, in 2.0-2.2 GB |

Slices then turned out to slow the catch-up after a short outage, so they begin only after 15 s of slow saving ([choosing-nodes.md](choosing-nodes.md)).
The flat-out rate stayed as it was.

My first fix for the stragglers was to be a queue by age on the node. I dropped it unbuilt, since servers that return from a
long outage would then delay all those that had none.

## Designs that would remove work

Where a node's time goes when it is saturated and its replicas share well:

| Work | Share | The same on all three homes? |
| --- | --- | --- |
| Expanding packs | 13% | Yes, and four times for each event |
| Parsing, hashing and chaining | 17% | Yes, but each must check for itself |
| Adding to drafts | 12% | Yes |
| Encoding blocks | 23% | Yes |
| The index and the block files | 11% | Yes, but each needs its own |
| The network and the write-ahead log | 8% | |
| The sweeper's reads | 5% | No |
| The collector | 2% to 10% | |

**Two homes get packs, and the third gets their blocks.** Built, as the rush, and tried as the only way to send.

| Flat out, at 1160742 with [the choice forced](../experiments/two-homes/force.patch) | Saved a second | Third copies |
| --- | --- | --- |
| Always three homes | 780,000 | The slowest node took about 670,000 |
| Always two | 1,170,000 | Most were still missing after 80 s |
| Two, and repair stops giving way after 30 s (with the later changes above) | 967,000 | At most 134 s late |

So it gains far less than the half that it first seems to. Comparing rooms, reading their blocks and importing them cost a
good part of what the packs did. It also makes an acknowledgement wait for the slower of two nodes and not the second of
three, lets the slowest node set the pace, and has a recorder compress each record twice, since its three packs then differ. That is why
it is used only once saving takes 1.5 s.

The others were weighed and not built. Their figures are estimates from the table of shares.

| Idea | Why not |
| --- | --- |
| File the recorder's runs as opaque bytes | A run has 1.3 records, and takes 102 bytes a record where a block takes 22. The bytes are saved by setting replicas side by side, which no sender can do. |
| One home opens a pack; the others only log it until its blocks come | About a third less CPU. But two nodes could acknowledge a pack that none had checked, and a node that is asked about a room would first have to open its share of the last seconds. |
| One home encodes, and all three keep drafts | Two thirds of 23%, less the shipping |
| Leave encoding to idle time | A peak lasts hours, and unencoded records take five times the disk and can't be read by room. |
| One replica sends an event's body, and the others its hash | A fifth less CPU and half the bytes. But a run's acknowledgement would wait for another server, and need a second round trip whenever that is late. This is the one to try next. |

None reaches half the peer's CPU. Expanding, checking and encoding a record once, on one node of the three, already costs about that.

## Smaller things

| Change | Why |
| --- | --- |
| Expiry cuts at checkpoints that the recorder writes for the purpose, and finds them in the index (8f73c0d) | A pass had decoded nearly every record that it freed, which halved a node's rate. |
| A sender's packs are taken in order (51f6256) | A lagging node took them in any order, so that they left holes and went the long way. |
| Cache misses overlap, by plain reads in loops of their own (a731012) | This replaces the assembly that was removed. |
| The write-ahead log writes over spent files (9f4d989) | It costs the kernel 0.4 ns a byte, and appending 0.75. |
| A changed room is stamped, not moved in a list (291051f) | The list took 2.5% of a node. |
| Replies, summaries and headers use their memory again (e2406cd, 1160742) | Garbage was 230 MB/s, and collecting it 15% to 18% of a node. Away from repair it now takes 2% to 4%. |
| The tables of recent bodies have buckets | A body was often pushed out before a lagging replica brought it. Measured only together with the median backlog. |

## Wrong guesses

- **That a memory limit would hold 2 GB.** After an outage it left the collector no room, which then took 40% of a node. The collector is now paced, and
  always lets the heap grow by a quarter.
- **That the profile was flat, and tuning all that was left.** It is flat. But its total depended on the order in which senders sent.
- **That a faster run of the store alone says much.** Its packs come in perfect step.

## Not solved

- Offered 1.25 million, these nodes saved 1.2 million until repair began, and then about a million. Once the backlog passed 30 s the recorders lost
  step, and the cluster fell to about 700,000 and its nodes grew to 3 GB. Some spools, of 50 MB, must have been full by then; I did not find out if that is all of it.
- Near its capacity a cluster's slowest node keeps missing packs. Each hole takes memory until it is filled, and repair brings blocks that overlap what the
  node has. One reached 3.9 GB, and stored 35 bytes a record where the others stored 24.
- Small packs are dear: at 400,000 records a second these machines were already 80% busy.
- A pass of expiry and its compactions take about a fifth of a small node while they run.
- Records that are still in drafts go to the sweeper uncompressed. In one overload that was half as many bytes as the node received.
