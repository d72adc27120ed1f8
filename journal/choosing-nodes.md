# Which nodes get a run, when some are slow

## The problem

[The independent check](independent-check.md) failed on lateness. Four nodes did worse than three: an old disk kept acknowledgements
over 10 s, and both sizes took too long to work off the backlog of an outage.

All runs here are `bench load --small --replicas 3,4,5 --rate 1000000` from 400 senders on three machines, with a sweeper, and each node on a
virtual machine of eight cores. The machines' speeds differ by up to a factor of two, and each figure is one run.

## The help was the harm

At 68e8fff a run went to a spare as soon as two of its homes were 60 ms late. On four nodes, a kill raised the packs that each
survivor got from 5,200 to 6,500 a second, and an old disk to 7,000. Each spilled pack is a separate extent in every log that it touches,
which has to be compared, brought home and dropped. That work made the nodes late, and so more runs spilled. Three nodes have no spare, which
is why they had done better.

After an outage it was worse. Every node was late, so every run went to every candidate, and each retry made a pack of its own: up to 8,200
packs a second, of about 100 records each.

A busy node and a dead one look alike to a timer. What tells them apart is the other nodes. So since c2d1c91:

- **A node is given up only for one that has lately been much quicker**: twice for a home, and four times for a spare. Each node's worst recent lag is
  remembered, and halves every second. Where all are slow, or all have just come back, nothing is added.
- **Rounds stretch while saving is slow**, to half a second at most, so a backlog leaves in few, large packs.
- **A backlog goes to two homes.** After a save of over 1.5 s, the third copy is left to repair, which makes it from finished blocks. That lasts for 30 s at most,
  or a load that never lets up would never get its third copies.

| Four nodes: the longest wait, ms | 68e8fff | With the three rules |
| --- | --- | --- |
| A node killed | 919 | 226 |
| Its restart | 590 | 299 |
| A paused node resumes | 668 | 365 |
| An old disk | 1,922 | 304 |
| All paused for 12 s | 21,492 | 19,680 |
| ... 13 to 18 s after they resumed | 11,674 | 543 |
| Calm, the worst of five seconds | 172 to 550 | 120 to 442 |

In the first column the median was back to normal within 10 s of the outage, but some logs stayed 11 s behind until the run ended.

## A memory limit made it worse again

The next run, on three nodes, took 30 s to acknowledge a record after the same pause of 12 s. The nodes fell to 0.6-0.8 million records a second on 6.6 cores, and stayed that
busy after the load had ended. The uplink was not the cause. The node had just been given a Go memory limit, the backlog took its heap there, and
40% of its time went on collecting. The limit is gone (0c4ca0b), and a node now reads at most 64 MB of waiting packs, not 192 (22bf6ff). The rest waits in the
senders' sockets and spools.

## Small packs lose whole turns

With all of that, three nodes still failed. Recorders were cut off from all of them for 12 s, and the longest wait was 22.8 s (1f125e9). Half of the
backlog was saved within 4 s, and the last of it after 11.

My first idea was for nodes to take the oldest backlog first. I dropped it unbuilt: recorders with little to send would wait for everyone else's backlog, and
so would their vouches, which trades late acknowledgements for needless refusals.

The likelier cause was on the senders' side. A busy node reads one pack from each connection in turn, whatever its size, and a turn of 400 full packs takes most of a second.
During the outage each recorder had gone on starting rounds, about 29 of them, each with a few records of logs that weren't waiting yet. A recorder that came back
a moment after the others needed a turn for each of those, and a log's backlog can't leave until its first records are saved. The nodes' counters also showed 2.4 copies
for each record, where the rush should have made 2: the waits of busy nodes swing by seconds, so the third home often looked twice as quick.

Now three rounds may be under way, and the next waits for the first of them. It leaves after 4 s all the same, since its logs may lie on other nodes. In a rush the
third home is used only once another is 2 s later than that. Both changes were measured together.

| Three nodes, cut off from the recorders for 12 s | Before | After, twice |
| --- | --- | --- |
| The longest wait | 22.8 s | 16.5 s, 18.1 s |
| Until the median wait is under 200 ms again | 15 s | 5 s, 6 s |
| Copies that a node takes in a second, at best | 1.8 to 2.5 million | 2.0 to 3.2 million |

The second column also has e2406cd, which makes less garbage on the nodes, and the first had the probe of `faultcheck` beside the load.

## Slices, and a node that bounces packs

Meanwhile backlogs came to be sent [in slices](node-capacity.md), which cured a lasting overload. Then the whole check was rehearsed, with its probe and two sweepers. Every fault of one node stayed
within 337 ms, but the judge failed both outages (65767b8: 170 late acknowledgements and 19 needless refusals).

- After a power loss on all, with one disk emptied, the emptied node had no fences for over 20 s, and refused 3,500 packs a second. A run reached its other home only after that refusal, which doubled a round. A node's vouch now says that it refuses packs (c8ea1ec).
- Slices themselves were the rest. The table has the same two outages on three nodes, with da9075f and with that commit's slices turned off.

| The load's longest wait for a record sent as the outage ended, and the time until its median was under 0.3 s | In slices | Whole |
| --- | --- | --- |
| Cut off from all for 12 s | 8.3 s; 9 s | 6.0 s; 6 s |
| Power loss on all, and one disk emptied | 7.6 s; 11 s | 6.6 s; 9 s |
| Copies that a node took in a second, after the cut | 1.3 to 1.9 million | 1.8 to 2.4 million |
| The judge | 27 findings | None |

All 27 were the probe's, whose recorders were still those of 65767b8, so that row overstates the difference. But the cause is in both: a slice is a share of a log's bytes, as if they had come evenly.
A log that had a burst and then fell quiet is taken for a slow and steady one, and its old records leave only as the whole catch-up ends.

After an outage every recorder begins at the same moment, so a room's replicas come together without any help, and long runs are cheap. So a backlog now goes whole, and slices begin only once saving has been slow for 15 s.
In such an overload a burst still waits longer than it should.

It takes spare cores all the same. Three nodes held to four cores each, and three quarters busy with 900,000 records of the default size a second, were paused for 12 s. They needed 35 s to catch up, and records sent afterwards waited up to 22.6 s.

## What is left of a node's death

With one of three nodes down, every acknowledgement needs both of the others, and so meets each hiccup of either. Timers inside the node (at c6291c5 and just before) showed where: the longest waits, 245 to 400 ms where other seconds had 120 to 140, came exactly with a survivor's garbage collections.
Marking 0.95 GB took 350 to 470 ms every ten seconds. Meanwhile seven block encoders and two markers filled the eight cores, and packs queued for 100 to 150 ms. Two encoders gave 210 to 305 ms, and once 396, in one run: too little to be sure of. The fault itself adds nothing that can be seen.

## The rehearsal of the check

At 326d3d3, with `tools/faultcheck` and one run of 335 s each. Unlike [the independent check](independent-check.md), it was run by the author of these changes, and no node was lost for good. The table has the load's longest wait in ms,
from the fault until the next one. For the outages it is that of records sent after they ended.

| | Three nodes | Four nodes |
| --- | --- | --- |
| No fault: a usual second; the worst | 97; 368 | 96; 391 |
| Power loss on one, and its restart | 354 | 518 |
| Killed, and its restart | 336 | 324 |
| Paused, and resumed | 295 | 275 |
| Old disk | 368 | 287 |
| Cut off from the other nodes | 387 | 265 |
| Cut off from the recorders | 388 | 220 |
| Slow disk | 434 | 325 |
| Recorders cut off from all for 12 s | 8,199 | 5,009 |
| 27 s later, power loss on all, with one disk emptied | **11,055** | 4,238, from when three took packs |
| The judge | **14 late acknowledgements and 13 needless refusals**, all in the last row | No finding |

Both loads' 336 million records read back as sent, with a node dead. In the second of a kill the p99 was 271 ms on three nodes and 159 on four, against about 91; a pause didn't move it.

**Three nodes still fail the last row.** It passed once, on the same machines, in the comparison above, so it is on the edge. Two nodes then take everything, at about 1.3 million records a second with a million arriving. The emptied one had no fences
for 25 s, because its peers rest while serving repair under such pressure. A restarted sweeper's reads took a seventh of their time, and collecting a tenth. The refusals came because a query waits 6 s for a recorder's vouch, not 10.

Two changes to the order of service were tried on the two outages alone, once each, and neither is kept.

| The longest wait after the outage, s | Cut | Power loss |
| --- | --- | --- |
| As it is (the run above) | 8.2 | 11.1 |
| Batches of 1 MB in place of 4, for shorter turns | 6.9 | 13.3, counted from when both nodes took packs |
| A connection that has waited brings 96 KB of small packs along | 8.3 | 9.7 |

The second may help, but by less than runs differ, and it loosens the node's bound on memory. What is missing is capacity, so the next things to try are fences served without rest, and a gate on sweepers' reads.

On four nodes the intact ones took 11 to 17 s to be `ready` after that power loss. They took packs meanwhile, but no new log could open.
