# Ten times, on a node

## The problem

At ten times the peak a node takes about as many records as today, but from 4,000 recorders, and beside 23 peers. Whatever costs by recorders, nodes or all rooms then grows tenfold. On separate machines it showed sooner: three nodes of four cores saved 900,000 records a second, and a minute later 280,000. Six nodes at 2.5 times the peak went the same way.

As a node shed more, its packs rose from 1,100 a second to 3,200, and its vouches from 700 to 3,200. On those machines a call costs over 0.1 ms, and their network's tunnel about as much again. So calls took the room that shedding made, and the node shed more.

## What grew, and what each change gained

The local figures are single runs of `bench day` on four shared cores, with nodes that were patched to claim 400 or 4,000 recorders. They are counts, but for the roll's. Each figure from separate machines is one run, and other changes lie between two runs.

| Cost | Change | Gain |
| --- | --- | --- |
| Each step of an opening or a close brought the whole round forward, and so sent a pack to every node. | Such a run gets a round aside, with no other log's records. | With 24 nodes and rounds of a second, 33 packs a second from a recorder, for 53. Rounds alone make 24. The earlier openings of a later row make it 37. |
| A reader's token had all of a recorder's logs flushed, in rounds 5 ms apart. | The token names the wanted partitions, and only those go aside. | See the next two rows, which landed with it. |
| A roll call hurried every recorder, up to a thousand tokens a second on each node. Sweepers made such calls all the time. | A tenth of that pace for sweepers, and for anyone while rooms are shed. From 200 recorders on, that is no hurry at all. | On separate machines, while shedding: 700 to 1,000 vouches a second on each of three nodes, for 2,100 to 3,200; and 800 to 1,600 on each of six, for 3,000 to 9,000. |
| A token was echoed again whenever some partition had caught up, up to fifteen times, and at every summons. | At once only for a wanted partition. | As a backlog was released, 2.6 repeats for a token. There had been 6.6. |
| Each head and muster went over all sessions, under the roll's lock. | A heap by the oldest vouch. | With 4,000 recorders and as many that have left, 0.2 µs for 180 and 380. |
| Each row of a registry did so too, every 2 s on every node. | One pass for all rows. | 0.3 ms for a thousand rows, which took 130. |
| A row that was half a second old had every node poll for its run, and most nodes never have it. With rounds of a second, half of all rows get so old. | Only the room's candidates look, and an opening with a row leaves within 250 ms. | Reasoned, and not measured. |
| A spare read each busy room from its index, in every round with each home, to find its claims unchanged. | A home lists for a spare no room that has only gained records. | That was 4% of twelve nodes' CPU. Locally, 24 nodes read 6,200 rooms a second, for 12,500. |
| The collector had a quarter of 1.3 GB between its cycles. | With 8 GB or more, the heap may double. | The collector's own share fell from 12% to 4% on six nodes, when calm. Its barriers and assists had taken another 8%. **A node takes 3.5 to 5.6 GB, and took 2.3 to 3.4.** |

The roll's times are from `BenchmarkARollOfThousands`. The host was about twice as slow when the old code ran, to judge by the cases that didn't change.

With all but the change for spares, six nodes of eight cores kept 2.5 times the peak at 9.0 to 9.7 µs a record, where three took 9.0 at the peak. They were 80% busy, and shed up to a fifth of the rooms at times. So the cost scales, and that size is too small.

## An overload

Three nodes on machines of their own, each pinned to two cores, at cd3072fc. 400 real recorders offered 350,000 records a second, then 1.38 million for two minutes, and then 350,000 again. It is one run.

**The capacity is an estimate:** 750,000 to 800,000, since three cores held 1.16 million with 2.5 of them busy. So the offer was 1.8 times that.

| | Goal | Measured |
| --- | --- | --- |
| Saved in each ten seconds, thousands a second | 90% of the capacity | 1,320, 1,450, 1,230, 1,250, 1,230, 930, 770, 760, **670**, 720, 900. The least is 83 to 89%, and the mean about 130%, since two copies cost less than three. |
| Pages | 2 s | All 294 right. Medians of 0.45 and 0.68 s, **but the slowest took 15 s** |
| Afterwards | The backlog shrinks at once | 850,000 to 1.1 million a second, and gone after 47 s |
| Lost; wrong | None | 0 of 187 million; 0 of 728 |

So it no longer collapses, and misses two goals. Late in the surge a node's packs and blocks cost 1.45 µs a record, for 1.15 early on. Openings, their copies and questions then took another 0.4 of its 1.8 cores. A guess for the first: backlogs come for each replica apart, and in short slices. Long questions had only 2% of a full node in this run, and now have 10%.

"No node shed" with few recorders didn't come again. With eight, and three nodes on a core with eight busy loops, shedding began within ten seconds. That run showed nothing else, since the nodes couldn't hold even the usual load.

## The calm tail of acknowledgements

On three nodes of eight cores the calm quarter's p99 is now 464 ms, and was 800. The harness stopped deploying in bursts between those runs, and has its share of that.

In that run's 90 s before the fault, 0.74% of the records waited over 500 ms. In no second were ten of the fourteen sending machines late together, and nine tenths of those records were on one to three of them. Such a machine had lost two or three cores to its host, or else had cores idle. In the one such case that was followed, it was offered half as much again as usual for five seconds. That is likely a busy room's replica that catches up after a move, but wasn't proved. So the calm tail isn't the nodes'.

With a node down the goal is missed. There one of the two that were left lost three or four of its eight cores to its host, and they shed.

## Left as it is

- **A muster that lists everyone** takes 7 to 12 ms to build, encode and decode with 4,000 recorders, for each of five nodes. A bare page makes one. It needs only the registries, and the room's own holders.
- **The roll's file** is written whole, in 5 to 10 ms. In a deploy of 4,000 servers that is about 5% of a core.
- **A connection** has five goroutines, and about 35 KB of stacks.
- **An opening beside a backlog** has the nodes spell out the last run's tail, in the class that has no limit. That took 0.7 to 1.5 cores for some seconds in two overloads.
- **What grows with time.** A local day of seven minutes with deploys every 45 s overloaded its cores, and says nothing. On separate machines [expiry fell behind](bugs/expiry-falls-behind-a-short-retention.md).
- **Fault schedule 700860021** fails, and did before these changes. After a drain, two of its three nodes lie in one zone, and its last step loses that zone. That looks like a fault of the schedule, which is unchanged. Its question then ends in a timeout and not a refusal only because the simulation's own four minutes have gone by, in a wait for a save.

## Wrong guesses

- **Connections would be the cost.** 2,000 recorders at a trickle took a node 0.35 cores and 400 MB. It was the calls that nobody had counted.
- **Slowing the roll calls would do.** Locally it changed nothing, since pokes and errands made those calls. Only counting each kind of round and echo showed the repeats.
- **A token with no wanted partition would be rare.** A reader cancels its last poke once two nodes have answered, and on busy cores the third then issued such a token for every second question. A test's flake showed it.
- **A test of riders seemed broken by rounds aside.** It had failed once in 200 runs before, when records reached the third home ahead of their claim.
