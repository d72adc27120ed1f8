# What the verdict's core costs

[The core](verdict-core.md) was built for its answers first. This entry makes it linear, and says where it is still dearer than the one that it replaced. It supersedes the figures of [a cold query](query-cost.md), [an unswept scan](unswept-scan.md) and [sweeping](sweeper-cost.md).

All figures are from a shared 32-core VM at a load average of 15 to 80, so wall times are inflated, at times by half. Replays, bytes and megabytes are not. Each change was checked against the oracle on 300 to 1,240 rooms, at paces small enough to use it.

## The limits

`bench limits`, unswept, with `GOMAXPROCS=2`. Nine of its 22 rooms missed the caps at first.

| Room | The cause | The change | Before | After |
| --- | --- | --- | --- | --- |
| `moves`, faulty | Healing asked whether each of 2,000 lineages holds each of 2,000 sightings, and each answer walked a lineage | Number the forest depth first | Over 20 s | 6.9 s |
| | | Ask once for each split whether it is shared | 6.9 s | 5.0 s |
| `lost` | Only 1,024 waiting steps kept their records, so the end read the whole log again, four times | A query keeps 65,536 | 16.1 CPU-s | 9.4 |
| `holes` | A union of cuts sorted all edges and searched for each; containment built a cut | One walk over both. Clones share pages of holes. | 11.5 CPU-s | 8.8 |
| | The cache counted a record at a third of its size | Count keys and parents | 888 MB | 731 MB |
| `holes`, twice the size | A union in each round | Stop at the first undecided hole | 21 s | 5.1 s |
| `long` | A step was allocated for each record | Slabs from a pool, and lanes that read side by side | 13.5 CPU-s | 11.9 |
| `gaps` | Each gap begins a lineage, whose cut has a hole for each earlier gap | Refuse without tracing lineages, and seek no lead past 100 gaps | Over 10 s | 0.4 s |

**Gaps are still quadratic** for a query with bounds and for the sweeper, which refuses a room past 1,000. I guessed that shared pages would mend it, but each life's cut comes from a checkpoint of its own and shares nothing. One part was cubic and is fixed: a root after a gap never gets the gap's events, so it had to begin at its log's first gap, and all such lanes were open at once. It now counts those events as lost.

Swept, each room but `gaps` took under 9 s to sweep and at most 5.1 s to answer, with or without a bound. `lost` gains nothing from its marks, since the end must replay the blocked key without the lost event: 164,000 replays.

## A stretch that never closes

With one key at 700 events a second, no two replicas match in 4 million events. Every step waited, and the sweeper had taken 6.5 GB without finishing.

| Option | Verdict |
| --- | --- |
| Drop sound steps, and read them back if the end is unequal with no fault | Not built. An order split that precedes a fault in the same stretch would go unnamed, so the answer would not be the earliest. |
| Treat a constructed cut as a match | Not built. Splits would heal, and drifts be shared or not, by where rounds end. |
| **Thin**: show that order doesn't matter up to a cut, then drop only its sound events | Kept. The judge still gets one stretch, with its first step, every fault and its whole end. |

The book is now 28 kB, and the sweep takes 22 s, at 6 replays an event once replicas differ. A query with no `--until` takes 50 to 110 ms and about 120 replays.

- **The order search had to change.** It picked a side by the first differing event and bisected from the start, so thinning swapped `id` and `with` in 3 of 1,240 rooms. It now goes from the end, and none differed.
- **A query repeats the proof of order** from the last snapshot to its `--until`: up to 100,000 replays and 0.7 s. Trusting the sweeper's proof gave 18,000 at worst and 0.2 s, but that range ended elsewhere, so it was withdrawn.
- **Thinning stops**, until the stretch closes, at an event with other keys, at an order that matters for good, and at a match of two lanes while a fault is waiting. Keeping such a match needs a digest on each kept step; I didn't build it.

## The 20-million-event room

| Change | Gain, by itself |
| --- | --- |
| A repeat on a cold key waits for the key's next event, and each query searched the other logs back to it. The lanes now hold that key's values. | Most bytes in 150 queries: 152 MB to 9. It grew with the history. |
| `--since` read a checkpoint and its records for each older split, one after another. Counting events settles most. A short tail is read at once. | One traced query: 162 ms to 106, and about five round trips fewer |
| One side's use stands for both on a key that only events out of range touch | None here. I guessed that it was the cause of the 152 MB, wrongly. It removes the same search where events tie keys. |
| The sweeper decoded its own book at each visit, to compare versions | 130 of 642 CPU-s, with five large rooms |
| Flat tables for a round's events and keys | That part: 3.4 CPU-s to 2.4, of 12 for 4 million events |
| Pairs judged side by side, and sound records answering for themselves in the order check | 160,000 events a second to 250,000 |
| No state with over 131,072 waiting steps is stored | The book in a one-hour partition: 93 MB and growing, towards the 128 MB of a message, to 24 kB. The room is swept in 53 s. |

## What is still dearer than before

| Case | Now | The first core | Why |
| --- | --- | --- | --- |
| `--until` inside a partition of minutes | 2 to 7 s, up to 580,000 replays | 0.3 s, 420 | The end of the range is a match. So one side's state is constructed without its own events, which replays all that it got later. |
| ... of an hour | Over 30 s and 1.4 GB | The same | The same |
| A million unhealed splits | 15 s, 1.7 GB, 134 MB read | 0.25 s | The newest state holds every open incident. Leaving out empty fields kept it under the size of a message. |
| Unswept, or a sweeper's backlog | 250,000 events a second, on about 2.5 cores | 3 million on 24 | Rounds follow each other. Reading, feeding, replays and pairs are parallel, and numbering, blocking and screening (0.5 µs a record) are not. |
| 6,000 quiet rooms | 2.4 CPU-s per million records | 1.4 | The skim made no step for a record. The profile is flat: a fifth is the match, and a fifth allocation. |

What might mend them, none of it built:

- **Partitions.** The bound's own replica has real values all along. Only the runs in which the other's order differs need a replay, from those values.
- **Many splits.** Store splits in pages by time, and load an incident when its key is touched. A query would then have to run on some keys alone, which is a second way to an answer.
- **Many cores.** Screening each round in shards by key should give about twice the speed. Passes over separate parts of the history don't compose, since damage on a hot key runs through all of them.

## After the fixes for correctness

`splitpoint bench --events 20000000 --rooms 50 --senders 2 --duration 1s --rate 2000`, with `GOMAXPROCS=4` on a machine whose 32 cores had a load of 60 to 150, so only the counts are to be trusted. None of 200 queries was wrong. No earlier build was run beside it.

| Answer | Replays at the median | At most | MB read at the median | At most |
| --- | --- | --- | --- | --- |
| A split (158) | 467 | 632,464 | 1.5 | 9.9 |
| `agree` (32) | 415 to 511 | 737 | 0.5 to 0.9 | 3.8 |
| `earlier` (10) | 990 | 161,098 | 3.1 | 11.4 |

The five slowest queries all have an `--until`, as [one inside a partition](bugs/until-inside-a-partition-replays-it-all.md) does. The first run found that [each query read 600 MB](bugs/swept-query-reads-the-whole-log-for-a-skip.md), which no test had shown.
