# The closing runs

## The problem

Two targets have never been measured whole: the fleet beside the 400-million room at today's peak, and ten times the peak on 24 nodes. [The run on fifty machines](sharding.md#fifty-machines) had no sweeper and no fault, and two of its 32 senders read back. `bench/machines` makes each a few commands, the same on every machine.

## Choices

The options that weren't taken were weighed, not built.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What offers ten times the peak? | `bench load --small`, with 0.4% from a fleet that asks the pages. | The fleet alone would need some 600 cores of senders. |
| How are shards' answers added up? | Graded again as one set. | The worst shard's p99: of a few hundred pages that is nearly its maximum. |
| One sweeper for two products? | The fleet's rooms have a prefix, for `--room-cmd`. | A reducer that tells payloads apart, which no user would run. |
| What is read back of the fleet? | Every record, and each log's count held between what was acknowledged and what was given. | A digest of the content, as for the load. A lost spool cuts a run anywhere, so it needs one for each record. |

## What one machine showed

Single runs at low priority, on 32 cores at a load average of 170 to 390. The last three were kept to eight cores, which others used too. The times say little.

| Run | Result |
| --- | --- |
| `wide`, 6 nodes, 40 recorders | No wrong answer of 112, and all read back. |
| `main`, with 50,000 and with a million events | No wrong answer, but in every run some questions about the big room took over 10 s. With the small room a sweeper's visit lasted over 30 s, also with no fleet. One sample of its stack was in `roomHadAState`, fetching records. |
| 50 nodes, 508 recorders, 1,100 records a second | **Overloaded.** The nodes got 4.8 cores, and all processes took 22 GB. Acknowledgements took up to 59 s in the shards that were looked at, and 2,985 handshakes and 2,329 connections had timed out after 105 s. Three shards of 16 had read back, all as sent, when it was stopped. Larger steps weren't run. |
| 3 nodes, 4,000 recorders | The load never began. A shard's recorders shared a spool folder and watched each other's spools: 880 took 218 CPU-s to open. |
| The same, with a folder each, and a node paused | All saved and read back, with a p99 of 1.1 s. No wrong answer of 56. A node took half a core and 0.56 GB. |

- In the last run the recorders took about 50 s to open, so the nodes were measured, and most pages asked, before the load flowed. The summary passed that, and has since been made to fail it.
- I had guessed that a low rate would make 50 nodes cheap. But most calls don't depend on it: one node had 23,823 `vouch` and 10,834 `witness` calls for 2,099 `append`. From 2,000 recorders on, a node issues 1,000 tokens a second, so 50 need 50,000 vouches a second with no traffic at all.
- The ranking of partitions takes 27 MB in a node of 50.
- The first read-back of the fleet failed on the gap that follows a lost spool's run. That gap is right, so it is passed over.

## The questions for separate machines

1. Do two nodes of four cores answer pages within 150 ms, and the big room within 250, while they take 1.25 million records a second? The senders alone need 60 cores.
2. With 24 nodes and 4,000 recorders there are 96,000 connections and 24,000 vouches a second. Does a record still cost at most 1.2 times what it does on three nodes, when each call crosses a network? And when a node is lost at that load, do timeouts and new handshakes feed each other, as they may have here?

## The answers

The machines were AMD EPYC virtual machines with round trips of 2 to 3 ms. Their network is tunnelled, which took up to a core of each node, and their speeds can differ by a factor of two. Each row is one run. Fixes went in between the runs, so they are of different commits.

### Three nodes of four cores, one of them dead

**The answer to the first question is no.** Two such nodes didn't hold a quarter of the peak in 60,000 rooms while they were asked questions, so the whole peak wasn't offered.

| Offered | Sweepers | Result |
| --- | --- | --- |
| 300,000 small records a second in 54,000 rooms, and a fleet of 12,500 in 6,000 | 4 | After two minutes a quarter of the logs weren't open, and the load gave up. Splits in the big room took 3.8 s at the median. |
| The 300,000 alone | 0 | All open in about 35 s, then acknowledged in 0.3 s at the 99th percentile, beside a merge. All read back. So the sweepers had starved the openings: see [deploys](deploys.md). |
| As the first, with that mended | 4 | The longest wait at the start was 16 s, and then 1 to 2.5 s. **Once the fleet's day began, with its questions and sick servers, it rose steadily to 56 s.** Three of 12 questions about the big room took over 10 s. The fleet couldn't close its recorders in time, and gave no figures. The load's 76.5 million records all read back. |
| 125,000 in 6,000 rooms, and no fleet | 4 | Acknowledged in 101 ms at the 99th percentile, and all read back. The big room's figures in [the manual](../docs/performance.md#verdicts) are from this run. |

- In the third run a node got 2.6 of its four cores. Near the end it took in 168,000 records a second for 19 MB of packs, and packs were an eighth of its profile. Reads, encoding and compaction had most of the rest. Sweepers give way while logs wait to be opened, but their heads and marks don't while packs are slow. That is the next thing to try; the cause isn't proved.
- The first run left 157,000 silent logs, of which 67,000 were still there in the third. Looking for silent logs took 9 to 20% of a node in two profiles before it. `seal --silent-for` sealed about 250 a second, and `seal --server` didn't end in two minutes with 24 at once.

### The room of 400 million events

Recording it took 1,296 s. The node that lagged stored 13 GB of blocks, and the others 8.7. Its marks and lookup index added 4.2 GB to each. Two nodes merged their 8.7 GB in under three minutes, partly under load.

| | |
| --- | --- |
| The sweep before the sieve, while the room was recorded | 176 million events in 25 minutes |
| With the sieve, on about three of eight cores | 224 million in 16 minutes, with a restart |
| The lookup index, afterwards | About 10 minutes |
| A plain `bisect`: at first; with [a prelude's keys in parts](a-preludes-keys.md); with fewer round trips | 778 ms and 63 MB; 391 ms and 9 MB; 129 ms and 1.5 MB |

Only this size showed two faults. Each query read eight bytes for every key of the room. And a sweeper that had caught up listed its splits before it had an index, at two minutes for each cold key, so that the index got four seconds in each such visit. A room now counts as behind until it is indexed.

The room was never swept whole by the final code, nor asked unswept from an export, nor read back with `verify`.

### Six nodes of six cores, in three zones

One node is killed half way. Each run had a new cluster.

| Offered | Result |
| --- | --- |
| Today's peak: 1.25 million a second, 1% of it from a fleet, at e1a4753b | Held, and all 240 million read back. No wrong answer in 1,678. The nodes' machines were up to 82% busy, at 14.2 µs a record, or 20.3 with the tunnels. Three sweepers of eight cores took 13 and fell 138 s behind. |
| A quarter of ten times: 3.125 million in 150,000 rooms, from 1,000 recorders, at da127b9c | **Missed.** The nodes took in 3.7 million copies a second, as at the peak, and six of eight senders gave up after waiting two minutes. Nothing was read back. |
| The fleet alone, in all 60,000 rooms on 400 servers, at 50,000 records a second, with 2,000 faults in 200 s, at c8bd75e6 | **Missed.** The nodes took in that rate, but were as busy as at the peak, so loads, moves and questions must be most of their work. They were 85 s behind three minutes after the day's end. One shard couldn't close its recorders, and the others were stopped while they waited. No answer was graded. |

So 12 and 24 nodes weren't tried, and the second question is open. At 20 µs a record, ten times the peak needs 250 cores, where the target allows 144.
