# A node's return

## The problem

The last quarter of `bench day`, in which a killed node returns, was by far its worst. Acknowledgements' p99 went to 5 to 7 s, and the node took 14 to 26 s to be ready. With the node dead, the other two kept up.

## The trace

No acknowledgement waited for the returned node as a rule. Its peers were full. Each took 3.65 of its four cores with the node down, and the return added a tenth, which 20 s turn into a queue of seconds. These are one peer's CPU-s in that quarter, of 69, at seed 9001.

| Work | CPU-s | Why |
| --- | --- | --- |
| Comparing rooms, and listing them | 3.4 | Four rounds over 60,000 rooms at once: with each of the others, both ways. All but one had a floor of 20%. |
| Heads for those | 1.7 | They waited for no turn. Any room that gets a claim between its summary and its comparing takes one, and a round had all its summaries at the start. |
| Serving copies | 0.9 | |
| Tails for openings | 3.8 | Not the return's. They grow with the logs' age, and so were greatest in the last quarter. |
| Coordinating openings | 2.4 | With a registry, no opening rode. |

Once saving is slow, recorders send two copies. Two thirds of all runs then went to the returned node, which turned most down, and only after that to the second peer.

## What changed

| Change | Gain by itself |
| --- | --- |
| A node that the cluster can spare catches up in a class of its own, with a floor of 4%. Heads and lists of marks take turns too. | A peer's repair is held to 6% in all. It was 10%. |
| Summaries are asked for 4,096 at a time, from a list of names | Repair in the calm quarter took 0.29 and 0.47 cores in two runs, against 0.42. So no gain is shown. |
| A restart's call for rounds spares the round with itself. Its own rounds rank lowest until it votes. | Not measured apart |
| In a rush, no run counts on a node that has just returned | Not measured apart |
| Once the nodes have lost the race with a registry, rows go first for a minute, and openings ride | A load waits 2.5 to 3 ms, and waited 29. The nodes get 15,000 calls a second in the calm quarter, and got 21,500. An opening and a close take 0.52 ms, and took 0.64. The database had a row for 95% of all runs before, and now for all. |
| A closed run ends with a checkpoint, so a run that opens before it has its restore needs no records read | 0.45 ms |
| While rooms are shed, overdue third copies keep to 4% | Not measured |

## Where it stands

`splitpoint bench day --seed N --patience 2s` on 32 cores of AMD EPYC for the second and third rows, and the day with its own options for the others. Single runs. Other work on packs and blocks landed between them, and has its share of the gain.

| Seed; commit | Cores taken by the host | Acknowledgements' p99 by quarter, s | Longest in the return | Pages' median there | Ready after |
| --- | --- | --- | --- | --- | --- |
| 9001; before | 0.5 | 0.41, 0.80, 1.01, 7.19 | 11.3 s | 1,013 ms | 25 s |
| 9001; the first five changes | 7.5 | 0.69, 1.67, 7.7, 22 | 28 s | 2,015 ms | Over 22 s |
| 9003; all, with a page in 64 shares | 0.3 | 0.87, 0.48, 1.63, 2.58 | 4.7 s | 439 ms | Over 22 s |
| 9302; b14916e9, a day of 48 s | 0.75 | 0.74, 0.40, 1.23, 0.53 | Not noted | 133 ms | 4.1 s |
| 9001; 2c05ac58 | 1.2, and none after the kill | 1.19, 0.79, 0.46, 1.39 | Not noted | 163 ms | 3.1 s |

**So the return is no longer far worse than the other quarters, and the goal of 500 ms is missed in most of them.** What is left of the return's cost on a peer is 0.2 cores.

### A restart, by closed rooms

Three idle nodes on four shared cores. Each room has two closed logs of one record, from `record --complete`. One node was killed and started three times at each size.

| Closed rooms | Its CPU-s until it is ready | All three nodes', until 15 s later |
| --- | --- | --- |
| 20,000 | 0.17 to 0.19 | 2.0 to 2.3 |
| 200,000 | 0.42 to 0.85 | 2.5 to 3.2 |

The whole is within the goal of twice the CPU. Its first part isn't. By the code, that is the check of every block which a store of up to 256 MB gets as it opens, and a larger one doesn't.

### An overload

`bench day --overload --scale 0.26 --duration 90s`, which [overloaded nodes of one core](one-scheduler.md#on-32-cores), no longer does. They saved 610,000 to 656,000 of 650,000 records a second, 94% of them within 2 s, and shed for a moment only. Pages' medians were 0.6 to 0.9 s, and the slowest took 3 s. The senders' 21 cores were 94% busy, so they can't offer more.

So we put all three nodes on one core, at `--scale 0.13 --servers 800`. The host took 6 to 13 cores for most of that one run, and it missed every goal of an overload. In its one quiet quarter the nodes saved 108,000 of 330,000 records a second, and pages took 3 s at the median. Their capacity there wasn't measured. **The goal for twice the capacity is still unproved.**

### Storms and memory caps

One run each, on four shared cores. 200 questions at once to `serve`, with 512 MiB, were all answered, the slowest in 1.8 s. With 1,000 recorders and all nodes down for 80 s, 573 MB were saved within 15 s of their start. A node with 512 MiB took 426 MB at most in the samples, and was never killed.

## Not built

**A digest of a partition.** A round comes once a minute, so the calm quarter's 0.3 to 0.47 cores are about 0.15 over a day. [The reasons against it](the-days-tail.md#not-built) stand.

**Counting the peers' rounds from the node's death, and not its start.** They make such a round anyway, so it would be ready at once. But a node may be cut off from its peers and go on acknowledging, and a disk that was rolled back doesn't know when it last did.

**A lane for backlogs, behind current rooms.** By reasoning it gains little. In two minutes at twice the capacity, servers that stop in the deploy must send about 30% of it as backlog, and the partitions that questions promote another 16%. Neither can wait.

**Dropping the last throttles.** The coordinator's two semaphores bound calls that wait for other nodes, and `IsBacklogged` reads their line. No turn may be held across such a wait. Musters and roll calls take no turn, so the roll's lock for readers stays. Without its rests, repair would take every spare core.

## Wrong guesses

- **Small pages cost nothing.** Each of a page's 64 groups waited for its own heads and its own fsync, so 18 pages made a round over a thousand round trips, and the node was ready later than before. A page is now one share, or eight.
- **A node that has just failed is worse than the others.** After an outage of all, each was, and the backlog went out in three copies. [That bug's script](bugs/acks-lag-after-an-outage.md) took 15 s, and 10.5 s once it was fixed.
- **Writing rows first would end the tails.** Half of the fleet's runs open their logs well before they have loaded their snapshots.
- A local overload, with three nodes and nine busy loops on one core, showed nothing of use: the questions, which don't scale, took a quarter of the nodes.
