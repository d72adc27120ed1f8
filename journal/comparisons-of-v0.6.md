# v0.6 beside the first version and NATS JetStream

Each section had a fresh virtual machine of 32 cores (AMD EPYC) that ran nothing else, so compare only within one. The two sides ran in turn, and every run is here.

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

**The nodes take 25 to 35% less CPU, and the sweeper 57 to 73% less. But questions about one big room are slower: by half at the median on a quiet host, and 9 to 20 times at the 99th percentile.** That tail was [there before this release](final-comparisons.md#twenty-million-events-against-the-baseline). At least three questions of each run took over a second. All that were printed had an `--until`, and those that replayed the most fit [a bound inside a partition](bugs/until-inside-a-partition-replays-it-all.md). One replayed under 5,000 events and still took 2 s, which wasn't traced.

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
