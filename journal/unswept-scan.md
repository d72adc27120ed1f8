# A verdict with nothing swept

This tells of the first verdict core. [What the verdict's core costs](verdict-cost.md) supersedes its figures.

The target is two minutes for 400 million events on 32 cores. It [took 191 s](query-cost.md), at 9.5 µs of CPU an event, and read 21 GB of a 9.6 GB file.

All figures are from a shared 32-core VM at a load average of 20 to 65. One binary's CPU time moved by a third between runs, and **no run got more than about 13 cores**. So the CPU and the bytes below are measured, and the time on 32 free cores is not.

The rooms are `bench room`, three replicas and 54 faults, exported. Unless a row says otherwise their partitions were cut to a fortieth, which is nearer the share that they have of 400 million events. The query is `splitpoint bisect ROOM --local FILE`. Old is commit efe020e, and the two ran alternately. Every run named the same culprit and the same lasting split.

| | CPU-s, old | New | MB read, old | New |
| --- | --- | --- | --- | --- |
| 10 million events (220 MB), four cores | 58.9, 52.6, 54.4 | 41.1, 44.1, 37.2 | 510 | 265 |
| ... with whole partitions; one run | 64.3 | 56.9 | 562 | 293 |
| 40 million, `GOMAXPROCS=32` and about ten cores; one run | 268, in 30.1 s | 170, in 17.1 s | 2,045 | 1,331 |
| 4 million from a cluster, `GOMAXPROCS=32`; one run | 31.5 | 26.4 | 221 | 124 |

Memory stayed between 2.7 and 3.6 GB. Sixty cold queries on a swept room, three times each, took 58, 68 and 52 ms at the median before, and 66, 62 and 50 after, with the same replays and bytes.

## Ways to avoid the work

| Option | |
| --- | --- |
| Stop soon after the earliest split | Not built. In this room it heals, so the report needs `lasting`, and only the end of the history shows that a split never healed. `agree` needs all of it too. |
| After the first split, follow only the damaged keys | Not built. Some are hot, so every block is still decoded and aligned. Little but the replays would go, a fifth of the profile. |
| Use the sweeper's skim | Not built. It gives up at anything amiss, and after one lasting split on a hot key two of the three pairs are amiss in every window. |
| Decode once for all pairs | It already did: 29.6 million records were allocated for 30 million. |
| **Make no slot for a touch that both sides share exactly** | Built. Dividing keys into slots fell from 14% of the profile to 4%. |
| **Align ranges in parallel, from checkpoints** | Built; see below. |

## The repeated reads

I guessed that reads ended inside blocks, or that pairs fell out of the cache. Neither: blocks end at multiples of 2,048, as reads do. The search for `lasting` found nothing between the two replicas that end equal, and so traced every doubt between them. Those were drifts of keys never touched before, which read back to the log's start, and they had long since healed. That search now leaves healed doubts alone.

## The floor under the time

191 s at 9.5 µs an event is 20 busy cores out of 32. Each pair had one aligner, which spent 0.23 µs of CPU on an event: over 90 s for the big room, on any number of cores. Tuning took it only to 0.20 (one skipped event had made every test of a cut a map lookup). The rest is cache misses, spread evenly.

So on 16 cores or more, up to three further aligners run ahead from checkpoints (`examine/relay.go`). A leg counts only if its run-up leaves it exactly where the aligner before it ends. Otherwise, as in a partition, it is thrown away. With legs of two windows forced on, 2,100 fresh rooms passed the oracle, and all their windows, over 38,000 legs, matched those of a single aligner run beside them.

What is left in sequence is the ledger, at 0.035 µs an event. On ten cores the large room took 17.1 s with them and 17.4 s without (`maxLegs = 0`), and their checkpoints add 27% to the bytes. Running 32 threads on four cores and counting the runnable ones told nothing either: 17 to 20 for every version, with or without four times as many records in flight. On 32 free cores, alternately, 40 million events took 5.49, 5.40 and 5.30 s with legs, 6.04, 5.72 and 5.41 s without, and 8.49, 8.14 and 8.12 s before any of this work. **So legs save about 5%**, far less than I had expected. They stay, since the serial floor matters more with more cores.

## Smaller things

| Change | What it was |
| --- | --- |
| A window counts its own replays | Every replay took turns at one shared counter. |
| A window's lists are reused | A third of all allocation. My first version left pointers in them, and memory went from 3 to 8.8 GB. |
| Windows go to workers in batches; reads are 8,192 positions | A wake-up for each window, and at most twelve decoders. Neither was measured alone. |
| Records are prefetched in passes | Comparing changes fell from 6% to 2%. Prefetching a few items ahead of the comparison had done nothing. It needed assembly, and went with it: 5.8 s for the room above. |
| A record that was reproduced isn't replayed again | 9% of the replays. |
| Huge pages, `GOGC=200`, a cache of 256 MB | No gain above the noise, so none was kept. The smaller cache saved 1 GB. |

Now the profile is: decoding 19%, the reducer 13%, the collector 11%, aligning 11%, numbering origins 8%, and the windows' own work most of the rest.

## A range after a million splits

`--since` and `--until`, both past the last of a million unhealed splits, in 8 million events. One run each, on four cores.

| | Time | Read | Memory |
| --- | --- | --- | --- |
| Before | 27.8 s | 8.5 GB | 4.1 GB |
| A backward search fetches each block once | 28.8 s | 8.0 GB | 4.3 GB |
| Doubts on damaged keys are traced together | 9.2 s | 642 MB | 3.4 GB |
| **The range's last window is recalled, not examined** | **0.15 s** | **1.6 MB** | **104 MB** |

The second row was my wrong guess. The last window shows keys that differ, and each was traced by a scan of its own. But the sweeper has been through those events. If they show nothing else, and it found nothing near them, its word is taken.

That doesn't help a range that runs to a live end, past the sweeper: it still reads every unhealed finding. The marks would need the damage by key. A range that ends inside a partition still replays it when a split healed near the cut.

## The big room

At 9c3bc97, on 32 cores: 84.6 and 86.1 s, 5.8 µs an event, and 10.5 GB read of a 9.3 GB copy. It was 191 s and 21 GB.
