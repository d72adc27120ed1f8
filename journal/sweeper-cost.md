# What sweeping costs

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

## What is left

A room that is too busy to have untangled boundaries, or that has an unhealed split, or whose replicas are partitioned, takes the full path on every visit. So does one with a gap within retention.
A room that has fallen back to it returns to skimming only when all its pairs happen to stop at untangled boundaries.
In the skim's own profile the largest part, 13%, is decoding whole blocks for their last few records, where a draft was shelved between two visits.
