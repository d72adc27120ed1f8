# One scheduler, and shedding

## The problem

A node had a dozen throttles. Five gates rested by how long packs took, two lines counted logs, sweepers had a rate limit while openings queued, and merging waited for idleness. None knew of another. Heads and marks passed none, and neither did repair once it was 30 s overdue, which is just when a node is busiest.

Past capacity every room fell behind alike. Offered 500,000 records a second, three nodes of one core saved 87,000 to 256,000, and 3 of 47 pages were answered within 10 s.

## The scheduler

Each class takes what it likes while packs wait less than it tolerates, and otherwise has a floor. `internal/capture/node/internal/schedule` has the rules.

| Design | Outcome |
| --- | --- |
| Shares that shrink while capture is late, counted from the recorders' backlog | A prototype. On a slow host it left a sweeper 79 s behind with cores to spare. |
| Packs as the first class of one queue for the cores | Lost on paper. Packs wait in the wire's queue, where it can't see them, so on one core a pack and a long step would alternate. A pack that waits for memory would also hold the core that makes blocks. |
| **Tolerances and floors, by the time from a pack's fsync to its turn** | Built. A slow disk no longer holds back work that needs only cores. |

A step is charged its time on the clock, and at least 100 µs for its call. A sweeper's `follow` was one step of up to 8 MB, whose debt was mostly forgiven. It now takes turns of 5 ms. Its heads have a class of their own: in one line with its reads they timed out in an overload, and rooms were listed as failing.

These stay, since they aren't turns for a core: the coordinator's bounds on calls that wait for other nodes, the pauses between repair's rounds and the silence watch's, the roll's lock for readers, and the bounds on memory. A question still becomes bulk past its allowance.

## Shedding

Nodes tell recorders how many partitions to keep in their spools, from the last down. The figures are single runs of `bench day --overload` on four shared cores, with the nodes on one. That core was slowed by busy loops in the first three rows, and by 3 µs of idle work a record in the rest. Rows differ in their commits and capacities, so only the trends count.

| After | Thousands saved a second in the surge, of those offered | Afterwards | Pages' median |
| --- | --- | --- | --- |
| Shedding by a queue of 200 ms, and slices of 2 s in rounds back to back | 67 falling to 21, of 68 | 11 to 28, of 35 | 5.3 s |
| Rounds 750 ms apart, promoted logs at once, and smaller batches of blocks | 42 to 82, of 84 | 37 to 59, of 43 | 2.3 s |
| Each node keeps near the level in force | 22 to 77, of 84 | 26 to 53, of 43 | Over 5 s |
| Gains from a model, and slices of twice a round | 44 to 67, of 84 | 31 to 43, of 42 | 2.2 s |
| Other classes keep to their floors while rooms are shed, and a queue of 120 ms | 39 to 67, of 84 | 43 to 65, of 43 | 1.6 s |
| The packs of recorders that a question waits for pass the others | 50 to 64, of 84 | 55 to 66, of 43 | 0.9 s |

In the last two rows and below, the floors were divided by three, since three nodes shared the core.

These three runs offered 100,000 records a second, and then 50,000, with a patience of 5 s. The senders and the questions were short of cores too. No answer was wrong, and the backlogs weren't waited for.

| | Surge | Thousands saved a second | Of which within 2 s | Pages answered; their median | Afterwards |
| --- | --- | --- | --- | --- | --- |
| No shedding | 2 minutes | 46 to 98 | 5 | 7 of 55 | 56 |
| Shedding | 2 minutes | 47 to 81 | 39 | 46 of 53; 1.7 s | 48 |
| **Shedding, with two copies throughout** | 50 s | 56 to 87 | 56 | 23 of 23; 1.4 s | 65 |

So shedding saves no more records. It chooses which. The slowest pages still take 3 to 5 s, much of that in reading rooms that no sweeper has had time for.

**Wrong guess: recorders would go on sending two copies by themselves.** They do so while saving is slow, and shedding makes it quick. With three copies the backlog then hardly shrank. Shedding now counts as slow saving.

**Wrong guess: a short queue costs nothing.** An overload that is left alone makes packs larger, and so cheaper. Shedding took that away, and the fixed costs of small packs filled the node however much it shed: 80% at the end. So records now gather in the recorder.

**Wrong guess: the queue shows the load.** The makers of blocks yielded each millisecond, and packs each ten. In the first quarter of a surge blocks took 0.3 cores of three, and 0.9 later, while the nodes seemed to save a third more than they could. By the code, the memory then fills and packs stop for each batch of 32 MB; that was not traced. The makers now yield less as they fall behind, and a batch is 8 MB.

**Wrong guess: a backlog can come at any pace, since the node will shed again.** A log could send 2 s of records in a round, or 8 KB, which for a quiet one is half a minute's. Releasing a hundredth of the partitions then added a third to the load, and the level swung from nothing to seven eighths. In a model with a delay of 0.5 to 1 s and a capacity that varies by a fifth, 324 settings were tried at 1.2 to 3 times the capacity. The best used 94% of the node, and kept three quarters as many rooms current as it could hold. Paces from 1.5 to 3 did about alike.

**Only the middle node's word counts,** or one slow node would have all rooms wait. The other two then wound up to their limits, and were of no use when their turn came. So vouches say what is in force, and a busy node stays near that.

| Not built | Why |
| --- | --- |
| Each recorder sends a share of its own traffic, in the partitions' order | Its gain is constant, but a hot log gives each recorder another cut-off. A room is current only if all its replicas are, and its backlog would be stored once for each. |
| Packed senders that shed | They would have to take every pack apart, or own whole partitions, which a page would then promote by the sixty. They say that they don't yield, and with most recorders so the nodes shed nothing. |

## On 32 cores

One run of `splitpoint bench day --overload --scale 0.26 --warm-up 5s --patience 10s --forms hashes`: three nodes of one core, 104 real recorders and 15,600 rooms. The usual load is 325,000 records a second, which the nodes only just hold. The senders' cores were 93% busy. The backlog wasn't waited for, so the run read nothing back.

| | Goal | Measured |
| --- | --- | --- |
| Saved in the surge, of the usual load | 90% throughout | About 103% on average. The least in five seconds was 72%, at the onset, and then 79%. |
| Saved within 2 s, of the usual load | | 31%. The nodes shed a third of the partitions at first, and two thirds after a minute. |
| Pages | 2 s | 108 of 109 right within 10 s, with a median of 2.3 s. The slowest whose times were printed went mostly into reading large rooms that no sweeper had seen. |
| Afterwards, of the offered load | Over 100% at once | 107% on average, and 90% in the worst five seconds |
| Wrong answers | None | None of 600 |

**So it stays upright, and misses the goals.** Far fewer rooms are current than the capacity allows. A guess, not traced: much of it goes into backlogs, of the partitions near the level and of servers that stop in a deploy. Openings, repair, vouches and questions took 31% of the nodes.

## Still open

- Few recorders made too short a queue, and nothing was saved first unless the nodes shed: see [the sequel](shedding-with-few-recorders.md).
- Sweepers keep only their floor while rooms are shed, and listed splits as late as the surge was long.
