# The day's tail, and its fixed costs

## The problem

On `bench day --scale 0.8` the 99th percentile of acknowledgements was 5 to 17 s, and a killed node took 14 to 29 s to be ready. Before [openings rode in packs](openings.md), a shorter run had shown 1.1 to 1.4 s. It looked like a regression.

## It was none

`bench day --scale 0.8 --forms hashes,bare --warm-up 6s --duration 44s --patience 1s`, with whole records, on 32 cores that ran nothing else, in turn. The host took away more or less of them.

| Seed | Before riders: cores taken in the last quarter; p99 there | With riders |
| --- | --- | --- |
| 41 | 0.25; 20 s, behind from the start | 0.23; 7.9 s |
| 42 | 0.35; 7.1 s | 0.18; 8.8 s |
| 43 | 0.01; 0.68 s | 0.05; 1.4 s |

In every last quarter each node took 3.5 to 3.8 of its four cores. So the tail was a queue for the CPU, and a host that was a little slower made it ten times as long. From the first quarter to the last the collector grew from 0.4 to 1.0 cores in all, the index from 0.15 to 0.7, and repair from nothing to 0.5.

Riders did cost something in the calm quarter: a p99 of 400 to 500 ms for real recorders, against 320. About 1.6% of their records are a run's first, and those waited three rounds of 250 ms, or five in a move.

## What each change gained

Single runs on four shared cores, whose speed varies by a third. The first three rows are from one pair of runs, in which they show on different lines:

```sh
splitpoint bench day --rate 50000 --rooms 50000 --servers 200 --loads 50 --checks 100 --storm 0 --pages 0 \
  --flush 250ms --node-down=false --warm-up 5s --duration 48s   # with the sweeper paused after 5 s
```

| Change | Before | After |
| --- | --- | --- |
| The watch for silent logs counts usual claims as they pass, and reads a room only once its recorder is silent | 0.18 cores | 0.06 |
| No tail is worked out for a run that begins with a restore, and a look keeps its room in memory | 0.47 ms an opening and close | 0.28, with the next row's calls |
| A claim and a close leave between two rounds | p99 of 770 to 1,370 ms by quarter. On the fake clock a first record takes 750 ms. | 505 to 1,230 ms, and 500 ms. It costs 15% more calls. |
| A start resumes the watch and the survey from a bookmark | 34,400 rooms read, of 9,000 closed ones | Only the patrol's two pages |
| A coordinator asks for a long log's last runs | The 30th run takes 3.4 to 3.9 times the bytes of the 10th | Fewer than the 10th |
| A dead recorder's run is compared with the one before it | A crash loop of 600 logs on one core catches up in its 5th or 6th life | In its 2nd, after 19 s |
| And is opened as if it began where that ended | 19 s | 14.5 s |
| Claims are saved only as the log is trimmed past them; repair rests by runs; an unfounded run checks no tips | | Not measured apart |

## A node that returns

With short records the return got worse: a p99 of 8.8 s at full scale. A peer spelled out every record that the node had missed, at more than it had paid to take it, while the two peers carried all acknowledgements.

But the node mostly holds what those records rest on. So a round first asks for blocks as they are stored, and the store keeps a short one only if it can spell out every span. That pass proves nothing. The round then asks for whatever is still lacking, whole, as before.

One run each, of 300,000 records a second in 15,000 rooms, 99% of them packed beforehand, on nodes of one core with the sweeper paused. A node was down for 12 s.

| Copies | Each peer's core, with the node down | In the 12 s after its start | Of that, serving copies |
| --- | --- | --- | --- |
| Spelled out | 0.39 | 0.62, and not yet done | 0.24 |
| As stored | 0.44 | 0.43 | Under 0.02 |

A short copy's chain is first checked when it is read, as a short pack's is. A hand-off still reads before it drops, and a room with damage is copied whole.

## Where it stands

The first command again, with `--registry=false`, at b0a3ae8e. That also has short records, the scheduler and the sweeper's stream. No answer was wrong. So short a patience leaves most rooms unread, and none of the others lacked a record.

| Scale; seed | Cores taken by the host, at most | p99, worst quarter | Longest | Busiest node | Largest | Ready after | An opening and a close |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.8; 41 | 0.02 | 503 ms | 1.4 s | 3.55 cores | 1.86 GB | 3.2 s | 0.25 ms |
| 0.8; 42 | 0.64 | 1,211 ms | 2.5 s | 3.57 | 1.85 GB | 3.6 s | 0.28 ms |
| 0.8; 43 | 0.03 | 528 ms | 1.9 s | 3.67 | 1.86 GB | 3.2 s | 0.24 ms |
| 1; 42, at b87f16d6 | 0.08 | 3,507 ms | 6.0 s | 3.70 | 2.10 GB | Over 12 s | 0.28 ms |

**So the goal of 500 ms is missed narrowly at 0.8, and by far at the full scale.** There the two peers are full again once the node returns. That quarter's cores go to packs (4.5), blocks (2.4), the collector (1.2), repair (0.9) and the index (0.8). The collector is the next to look at. It most likely runs at its least headroom by then, a quarter of the live heap, but no heap was profiled at that load. At a low rate a room takes 5 KB, of which its runs are 1.6, and fixed tables take 110 MB.

Six hundred logs that each load twice a second now keep the nodes at 0.6 to 0.8 cores through 140 loads. Before repair rested by runs, and the watch passed over concluding closes, that rose from 1.1 to 1.9.

`bench fleet --seed 9101 --rooms 60000 --servers 400 --rate 50000 --keys 4 --session 10m --deploy 10m --sick 4 --warm-up 30s --duration 60s --pages 120 --healthy 120` ended in 168 s, in one run on a noisy host. None of its 597 answers was wrong, but only 93% of the guide's pages were right, and 78% of its healthy rooms agreed. Those misses weren't traced.

## Not built

**A digest of a partition, before repair looks at rooms.** One round over 48,000 rooms, by all six pairs, takes 3.5 CPU-s, and comes every 48 s: 0.07 of the nodes' ten cores. The 0.25 that we had quoted was a short day's mean, with its catch-up. Under load two nodes never hold the same records, so a digest needs a cut that both know. Sums by second of record time would do, for an atomic add on each of over a million runs a second, and a second stamp for rooms with claims. Those are a quarter or more of all in a round, and the dearest. So, by reasoning, it might save 0.04 cores and cost as much.

**Tokens in packs' replies, and echoes in packs.** Vouch calls take 0.02 cores with no questions, and 0.06 to 0.17 with a roll call each second. By packs alone a token waits a round to be fetched, its barrier a second, and its echo a third. The slowest of 400 recorders would so take 750 ms, where `agree` may take 500. With the call kept for that, 0.02 cores are left to gain.

**Forgetting a room whose records have all expired.** About 1.3 KB of it stays in the index: its runs, and the checkpoint at each log's end. A log may go on from there at any time. With that gone, a numbered one would read as a gap from position 1, and one with no restore would seem to begin with an empty state. It is safe only for logs with automatic positions whose runs begin with restores. Even there a node may forget between a look and its claim, and leave a base that no node knows; and spares, which keep claims, never see an expiry. That needs a rule of its own, and fault schedules for it.

**A summary of a log's older runs.** A head and a round of repair still cost by them. Repair now rests accordingly.

## Wrong guesses

- We first blamed the catch-up. With whole records all of repair took 0.3 to 0.6 cores of twelve, and the nodes were full before the kill.
- A bookmark first took its place in the feed under a lock that a trim holds across reads. With a hung disk that stopped the simulation's clock.
- Tests that read the third home's claims failed one time in four. The other two can save for ever while the fake clock stands still, and the third's commit waits for that clock.
