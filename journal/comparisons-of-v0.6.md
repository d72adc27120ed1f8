# v0.6 beside v0.5, the first version and NATS JetStream

Each section had a fresh virtual machine of 32 cores (AMD EPYC) that ran nothing else, so compare only within one. The two sides ran in turn, and every run is here.

## The last day

`splitpoint-lab bench day --seed SEED`, with 9731 to 9733. a26a5d86 is the code before [the runs on separate machines](the-day-on-separate-machines.md), and 49ccfca6 has what they led to. The host took 0.6 cores in the first run of the former, and 0.14 at most otherwise. All six held, with no log lost and no wrong answer, of 13,574 and 13,571.

| | a26a5d86 | 49ccfca6 |
| --- | --- | --- |
| Pages right, in each form | All 161 | All 166 |
| Healthy rooms that agree | 193 of 195 | 195 of 196 |
| A page's p99, ms: calm | 263, 330, 93 | 510, 170, 87 |
| ... storm | 136, 331, 807 | **1,871**, 472, 543 |
| ... a node down | 229, 339, 332 | 168, 208, **1,069** |
| ... its return | 810, 744, 846 | 380, 188, 423 |
| `agree`'s p99, ms | 866, 652, 1,095 | 273, 257, 253 |
| Acknowledgements' p99 in the worst quarter, ms | 2,002, 556, 1,675 | 783, 456, 580 |
| ... the longest | 5,220, 1,876, 3,690 | 1,911, 1,711, 1,639 |
| Splits listed; p99, s | All 4,893; 27, 18, 32 | 5,037 of 5,038; 14, 12, 17 |
| Nodes' µs a record | 6.67, 6.29, 6.59 | 5.93, 5.81, 5.90 |
| Busiest node, % | 92, 92, 93 | 88, 91, 91 |
| Largest node, GB | 2.2, 2.2, 2.3 | **3.4, 3.5, 3.6** |
| The sweeper: µs a record | 4.3, 4.0, 4.1 | 4.4, 4.4, 4.4 |
| ... its lag, s | 70, 79, 85 | 74, 74, 71 |
| ... its memory, GB | 5.1, 5.2, 5.0 | **9.6, 10.5, 11.7** |

The page of 1,069 ms waited for a skip; without such waits that run's worst was 423 ms. The one of 1,871 ms, the unlisted split and the rooms that didn't agree weren't traced.

Half of the nodes' gain is Go's runtime, which fell from 0.9 cores to 0.45 with the larger heap. The sweeper's larger heap shows no gain in so short a day. It is meant for [a long one](the-sweepers-long-day.md), where the collector took 44% of its CPU. The larger heap also killed a node at its start under a `ulimit -d` of 3 GB, so both now keep to that limit.

## Against v0.5

```sh
splitpoint-lab bench day --seed SEED [--program OLD --forms hashes,bare --registry=false]
```

The seeds were 9721 to 9723, and the host took 0.12 cores at most. v0.5 is 98968dba, which has no registry and no `--live`. In two of its runs late packs waited 5 s for the senders' cores. No log was lost or changed on either side.

| | 98968dba | 2c4e6733 |
| --- | --- | --- |
| Held | No, no, no | Yes, yes, yes |
| Saved, of 1,255 thousand a second | 818, 958, 891 | 1,254, 1,251, 1,254 |
| Wrong answers | 0 of 13,320 | 0 of 13,584 |
| Pages right, with two hashes | 0 of 48, 2 of 55, 1 of 57 | All 170, and in both other forms |
| Healthy rooms that agree | 0 of 68, 6 of 70, 1 of 61 | All 198 |
| A page's p99, ms: calm | 10,690, 16,793, 13,568 | 59, 134, 86 |
| ... storm | 13,921, 15,614, 13,623 | 268, 1,510, 324 |
| ... a node down | 17,424, 14,127, 15,450 | 256, 545, 1,530 |
| ... its return | 19,029, 11,287, 13,640 | 176, 210, 416 |
| `agree`'s p99, ms | | 428, 2,599, 284 |
| Acknowledgements' p99 in the worst quarter, s | 118, 92, 100 | 0.85, 0.80, 1.15 |
| Splits listed | 34 of 1,512, 140 of 1,339, 83 of 1,381 | 1,627 of 1,628, all 1,477, 1,561 of 1,562 |
| Nodes' µs a record | 12.4, 10.8, 11.7 | 5.8, 6.0, 5.9 |
| Largest node, GB | 2.8, 2.7, 2.7 | 3.7, 3.5, 3.5 |
| The killed node is ready, s | Not in 50 | 3.4, 2.9, 3.2 |

The page of 1,530 ms waited for a skip; without such waits that run's p99 was 416 ms. The 1,510 ms in a storm and the 2,599 ms `agree` weren't traced.

## Against the first version

34aa0df has no fleet, no registry and no day, so the only job that both can run is this one. Each commit's own generator makes its room and its questions.

```sh
splitpoint-lab bench --seed SEED --events 20000000 --rooms 6000 --senders 40 --duration 5s --spools /dev/shm --dir /dev/shm
```

The seeds were 9701 to 9703. No verdict was wrong or needlessly refused, of 200 a run. The host was busy during the last three runs: the cores waited 14, 16 and 2,080 s for it under the first version, and 20, 250 and 1,413 s under the other.

| | 34aa0df | 6bfcd213 |
| --- | --- | --- |
| Time to a split, p50, ms | 63, 64, 159 | 92, 106, 156 |
| ... p99 | 138, 167, 526 | **2,075, 3,358, 4,553** |
| ... the worst | 159, 199, 565 | 2,237, 4,300, 7,682 |
| ... the most events replayed | 648, 773, 597 | 30,178, 384,250, 188,926 |
| `agree` to the end, p50, ms | 43, 53, 61 | 146, 199, 312 |
| Saved, thousands a second (the generator set the rate) | 981, 881, 483 | 972, 1,011, 525 |
| Nodes' CPU-s per million | 10.7, 10.8, 13.5 | 7.4, 7.1, 10.1 |
| The sweeper's CPU-s in all | 1,121, 1,190, 1,750 | 486, 322, 621 |
| ... idle so many seconds after the last record | 28, 20, 54 | 120, 114, 116 |
| Bytes a record a copy | 7.9, 8.0, 7.9 | 10.0, 10.4, 11.8 |

**The nodes take 25 to 35% less CPU, and the sweeper 57 to 73% less. But questions about one big room are slower: by half at the median on a quiet host, and 9 to 20 times at the 99th percentile.** That tail was [there before this release](final-comparisons.md#twenty-million-events-against-the-baseline). At least three questions of each run took over a second. All that were printed had an `--until`, and those that replayed the most fit [a bound inside a partition](bugs/until-inside-a-partition-replays-it-all.md). One replayed under 5,000 events and still took 2 s: its bound lay [just after a partition](a-bound-at-a-partition.md).

The sweeper's 115 s looked like a timer, and that guess was wrong. In a room of 4 million events it was a backlog, a skip's grace, and then the proofs of 51 splits, one after another. The first version keeps no proofs.

The load of 6,000 rooms also ran, and was read back. Its figures for 6bfcd213 weren't kept.

## Against NATS JetStream

```sh
bench/compare.sh --runs 1 --only SIDE --node-cores 0-3/4-7/8-11 --load-cores 12-31 --rate 1250000 --dir /dev/shm \
  --flush 250ms --seed SEED --ahead 52s --warm-up 20s --duration 20s [--payloads json --scale 0.1]
```

Splitpoint is 6e8928dc, with a sweeper, and NATS 2.15.3. The seeds were 9711 to 9713. Both sides gather records for 250 ms, keep three copies in memory, held the rate and were read back whole. The cores waited 25 s for the host in NATS's first run, and 6 s at most in the others.

| | Splitpoint | NATS |
| --- | --- | --- |
| *Values of about 70 bytes, 1.25 million a second* | | |
| Nodes' CPU-s per million | 4.69, 4.94, 4.94 | 4.32, 2.89, 2.81 |
| Acknowledgement p99, ms | 272, 303, 274 | 252, 250, 250 |
| ... the longest | 390, 478, 356 | 362, 347, 329 |
| Largest server, MB | 1,743, 1,762, 1,748 | 240, 227, 229 |
| Bytes a record a copy, unmerged | 27.9, 28.0, 27.7 | 90.1, 90.0, 90.1 |
| The sweeper's CPU-s per million | 2.34, 2.43, 2.44 | |
| *JSON of 0.2 to 5 KB, 125,000 a second* | | |
| Nodes' CPU-s per million | 6.87, 7.15, 8.31 | 7.75, 7.36, 7.56 |
| Acknowledgement p99, ms | 256, 256, 257 | 252, 252, 252 |
| Largest server, MB | 822, 906, 887 | 199, 198, 200 |
| Bytes a record a copy, unmerged | 27.7, 27.7, 28.4 | 462, 456, 461 |
| The sweeper's CPU-s per million | 6.69, 7.37, 6.22 | |

**On small values the nodes take 1.1 to 1.8 times NATS's CPU, and on JSON 0.9 to 1.1 times.** The targets were the same and half, so both are missed. Before short records it was 1.6 to 2.2 and 2.8. Splitpoint's figure includes TLS, the sweeper's reads and sorting the records by room, none of which NATS does.
