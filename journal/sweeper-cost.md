# What sweeping costs

This tells of the first verdict core. [What the verdict's core costs](verdict-cost.md) supersedes its figures.

The sweeper should cost under a third of the nodes' CPU, and little on the nodes themselves. [At first](sweeping-service.md) it cost about half of theirs, and would have needed some ten cores at today's peak.

All figures are from a shared 32-core VM at a load average of 70 to 150, which inflates CPU times. Trust the ratios. Unless a table says otherwise, they are 40 s of a cluster of three nodes and one sweeper, with `GOMAXPROCS=8`, from the processes' own metrics, under

```sh
splitpoint bench load --cluster cluster.json --rooms 6000 --rate 100000 --senders 40 --small --warm-up 20s
```

## Nothing to tune

The profile was flat: examining 17%, decoding blocks 12%, CBOR 7%, aligning 7%, growing new goroutines' stacks 6%, following cuts 6%, system calls 5%, hashing chains to an anchor 5%, saving the book 4%. Halving any one would have gone unnoticed.
Nearly all of it was spent on rooms with nothing amiss, by code that is built to explain what is amiss.

| Option | |
| --- | --- |
| Batch the calls, cache the book, drop goroutines, keep the pairwise examination | Not built. By the profile, about half would have remained. |
| One pass, only as far as a cut that every replica really passed through | Not built. Busier rooms have no such cut, and they hold a good share of the events. |
| **One pass, as far as a boundary that tangles no key** (`internal/skim`) | Built. It needs no constructed cut, and it covers all but the very busiest rooms. |

A skim only ever says "all is well". At anything else (a mismatch, a repeat, a check, a restore, a gap, a new writer) it gives up, and the full visit goes on from the saved book. So there is still one definition of a split, and the oracle tests both.

| | Before | Skimming | No sweeper |
| --- | --- | --- | --- |
| Sweeper, CPU-s | 44.5 | 14.5 | |
| ... a visit | 2.9 ms | 0.8 ms | |
| ... a million records | 11.1 s | 3.6 s | |
| Nodes, CPU-s | 94.3 | 88.0 | 76.6 |
| Sweeper over nodes | 47% | 16% | |
| Calls to one node for heads, marks and records | 38,400 | 3,400 | |
| Visits and events that were skimmed | | 99%, 92% | |

The last two columns ran side by side. The first ran half an hour earlier, on older nodes, so its nodes' figure is only a guide. Four runs of the second gave 13.8 to 14.5 s.
The sweeper's cost follows the records, while the nodes get cheaper a record as load grows. **So the share at the full 1.25M records a second will be higher than 16%, and is not measured here.**

## What else a skim avoids

- **Heads and quorums.** A position within a run names one record for ever. So a request names each log's epoch, and a node either sends what follows or says that more has happened. No chain is hashed, and no claim decoded.
- **Messages.** Each node has one call under way, and rooms gather for the next: about five to a call here, and more under more load.
- **Encoding drafts.** The newest records go as they arrived. Making a block of them, only for it to be decoded at once, was 8% of a node.
- **Saving.** The book stays in memory, and is written after 512 events, 256 replays, or a turn in which nothing came. A query examines at most that much more. In so short a run the quietest rooms never saved; in the long run each room saves once in 512 events.

I meant to ask one node. But a node that is cut off from a recorder would then hide that room's splits for as long as the cut lasts, with no error to notice. A second home is asked for whatever follows the first one's answer, which is nearly always nothing.

## The first visit

I measured only the steady state at first. With 60,000 new rooms at once, every first visit was a full one, and on the overloaded machine the sweeper fell 92 s behind. A room with no marks is now skimmed from its first record.

| The first 40 s of 6,000 rooms at 20,000 records a second, side by side | Sweeper, CPU-s | Full visits |
| --- | --- | --- |
| First visit in full | 13.8 | 7,124 |
| **Skimmed from the start** | **7.1** | **509** |

The run with 60,000 rooms was not repeated. A room that has marks still gets one full visit after a sweeper's restart or takeover, after five idle minutes, and once an hour.

## A room that grows busy

The feed says that a room changed, which a quiet room does every second too, so a newly busy room waited up to 20 s for its turn. Visiting every new room at once would have missed an old one that wakes. Nodes now also list the rooms in which a log has just passed a multiple of 1,024, and those go next, twice: the first visit measures mostly the quiet time before. My first version left alone a room whose turn was under four seconds off, and its test failed 8 runs in 30.

## A long backlog

One unswept room of 6 million events on three replicas (`bench room`, 147 MB of blocks, one node). It got about four cores of the crowded machine.

| | CPU-s | Read | Peak memory |
| --- | --- | --- | --- |
| `GOGC=400` under a 3 GB limit | 135 | | 3.2 GB |
| A heap floor of 256 MB, and no limit | 115 | 802 MB | 5.2 GB |
| **... and backward scans that share their reads** | **90** | **424 MB** | **2.7 GB** |

I suspected the four-second slices and the two workers. Neither matters: one visit already uses every core. The excess was three drifts on keys that had never been touched. Each makes every pair read both its logs back to the start, and each of those scans decoded the same blocks for itself.
Such a drift still costs one scan of the history. A filter of keys in each block's header would end that.
15 µs an event would be about three minutes for 400 million on 32 cores, if it scaled perfectly. That is an estimate.

## Whose marks they are

Marks were bound to the reducer's name, and a command's name was its text. Editing the script left marks in force that the new code would not have made.

| Option | |
| --- | --- |
| Digest the files that the command names | Misses whatever they import. |
| Keep a few replays in the book, and try them again | Misses a fix to a rare case, which is the usual kind. |
| Reuse the work on rooms with no findings, whatever the reducer | Wrong: a reducer that shares a replica's bug finds its record right. |
| For Go, the build info | Doesn't show uncommitted edits or replaced modules. |
| **Reuse nothing across code that might differ, unless given a version** | A Go reducer is its executable's digest. A command is like no other. With a version, the named files are digested too. |

The default is slow for commands, and never wrong. `kv` is known by its type, so the built-in reducer keeps its marks across releases.

## Busy rooms

The first skim gave up on a room with no untangled boundary. I had called those "the very busiest", but with 200 keys a room of a few hundred events a second is one. In a load of 60 such rooms, three quarters of the events took the full path. So did any room that had fallen behind, or had just been opened, so an overloaded sweeper grew dearer the further it lagged.

These figures are from three cores of the shared machine, which the nodes and the generator had too. Each is one run of `bench load --small`, with CPU taken from `/proc`. The rooms have four replicas.

| µs a record | 60 rooms, 100,000/s, one node | 60,000 rooms, 200,000 to 250,000/s, one node |
| --- | --- | --- |
| Before | 9.4 | 11.1, on three nodes and other cores |
| A skim constructs a cut where it must, and checks an event once for all replicas (`72f0e46`) | 3.2 | 3.9 |
| A body is sent once and read in place; memory is taken after the nodes answer (`6012e31`) | | 2.0 |
| Blocks are decoded into memory that is used again | **2.5** | **1.7** |

The nodes' read path was being made cheaper meanwhile, and the machine's load wandered, so the steps are only a guide.

| The final code, on three nodes at 100,000 records a second | Sweeper | Nodes | Nodes with no sweeper | Sweeper over nodes |
| --- | --- | --- | --- | --- |
| 6,000 rooms, each as busy as at 1M/s in 60,000 | 1.2 | 7.2 | 6.3 | 17% |
| 60 rooms, each as busy as at 1M/s in 600 | 2.2 | 5.7 | 4.5 | 37% |

- **The pools were the garbage.** A visit took its memory and then waited for a node, so a hundred sets were in use, cold, and each grew to suit the largest room that it met. Taken after the wait, about one for each core is.
- **A book outweighs the rest of a room's state.** By arithmetic, its recent boundaries would have reached 25 kB a room within a day, and pushed most of 60,000 rooms out of the 512 MB. No run was long enough to show it. A quiet room now reads its book again for each save.
- **A skim has one core.** I let it take backlogs in slices and forgot to let it give up. On separate machines it then sat on the big room at 100,000 events a second, with seven cores idle.
- **Pairs drift apart.** Each stops where its slice ends, and pacing counted from a visit's start. Pairs that had parted never met again, and each decoded every block for itself. Counting from the room's start took 6 million events from 146 to 107 CPU-s.

Two other designs were weighed, and not built.

| Option | Why not |
| --- | --- |
| Tail the nodes' write-ahead logs, with no visits | A pack holds all of a sender's rooms, so every sweeper would open every pack. |
| Compare digests on the nodes, and decode nothing | Healthy replicas' records differ wherever they applied events in another order, and only the reducer can confirm those. Twins are the part of this that is true, and they cost three numbers. |

## A long partition

A partition is one window, and an hour of it took a sweeper to 25 GB: two pairs held five million records each, and each record pinned its whole block.

Cutting the window would construct a cut across a million events each time. Copying the records out of their blocks would by my estimate have left 4 GB. But keys are examined independently. So a wide window is stowed, compressed, in 256 shards by key. Each is examined alone, and only those that show something are loaded together, so the ledger still gets one result. The threshold follows the distance between cuts, which makes the oracle's small rooms take this path too.

| Sweeping `--shape long-partition --events 4000000` on three cores | Peak memory | Time |
| --- | --- | --- |
| Stowed | 6.7 GB | 29 s |
| ... with smaller items, a smaller cache, and a heap that may grow by 35% above a higher floor | 4.9 GB | 24 s |
| **... and one pair at a time** | **2.5 GB** | 25 s |

The first version used zstd, which was over a quarter of the profile; S2 replaced it. Bisection's search for a boundary also stowed all that it passed, and now keeps nothing.
Memory still grows with the partition, at about 130 bytes a record, so a sweeper refuses one past 25 million. Events that touch several keys tie their shards together, and one key that takes every write is one shard. Then it is 600 bytes a record, and the limit 6 million.

## What is left

- Busy rooms miss the aim of 1.5 µs. A third of their cost is replays, half a replay for each record.
- A room with an unhealed split takes the full path on every visit. So does one with a gap within retention, and one visit is full for each repeat, check or restore.
- A room with very many unhealed splits keeps them all in memory, with no bound.
- Where a draft was shelved between two visits, its whole block is decoded for the last few records: 14% in busy rooms.

## On separate machines

At a million records a second, one sweeper took 2.3 to 2.4 cores of a virtual machine, against 9.4 for three nodes. The profile is flat again: decoding blocks 13%, numbering and hashing 10%, the collector 11%, walking the pairs 6%, replays 4%. Letting the heap double below 2 GB, in huge pages, halved the collector's share and gave about 2.1 cores, for 2.2 GB in place of 1.3. With a node dead the other two do no more than before, so the sweeper's share is then near a third.

One busy room with an unhealed split costs 0.2 cores by itself. Its rate is taken from its highest recent sample, so it is visited five to ten times a second where two would do. I left that: the tail that it keeps short is what a query replays.

A drift of a key that was never touched before stopped the sweep of the big room for over a minute, at 0.6 cores: the search back fetches every block, to look at its names. Both pairs made the same search, and now share it. It still grows with the history, and such a split can be listed late.

## Replies that are used again

A prototype, on the first release at a tenth of the peak, gave these, in CPU-s per million records:

| Change | Before | After |
| --- | --- | --- |
| Replies and lists used again, and a block's twins sifted once | 2.26 | 1.91 |
| Visits on a half-second beat, and rooms gathered for 10 ms | 2.01 | 1.60 |

The replies alone showed no clear gain, and are in `experiments/reused-replies/`. Visits in bulk weren't built: two gatherings of 10 ms would hold the 16 busy workers to 800 visits a second.

At 4% of the peak one run took 2.47, with 200 records a visit. **The goal of 0.5 is missed.** The profile is flat: decoding 15%, `Settle` 15%, feeding 11%, the network about 15%, replays 5% and saving 5%.
