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
