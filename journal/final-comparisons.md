# The final comparisons

Every run is here, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. Each section had a fresh machine, so compare only within one.

## The peak on one disk, with packing during the run

```sh
bench/compare.sh --runs 1 --node-cores 0-3/4-7/8-11 --load-cores 12-31 --rate 1250000 --dir /tmp --ahead 40s --only SIDE --bundles=B CASE
```

Splitpoint is 7fb82e40, with a sweeper; the peer is that of 7b500f78. Single runs, all read back whole.

| Case | | Saved, thousands a second | Nodes' CPU-s per million | Busiest node, % | Largest, MB | Acknowledgement p99; longest, s | Sweeper's CPU-s per million; lag, s | Bytes | Kill to ready, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--warm-up 20s --duration 30s` | Bundles | 1,109 | 5.60 | 53 | 1,909 | 5.8; 7.0 | 10.8; 26 | 20.5 | |
| | Plain | 1,186 | 9.01 | 89 | 1,826 | 1.8; 2.2 | 8.6; 26 | 24.9 | |
| | Peer | 1,153 | 3.96 | 38 | 370 | 2.6; 3.0 | | 95.4 | |
| | Peer | 999 | 2.35 | 20 | 359 | 6.3; 7.0 | | 95.0 | |
| `--warm-up 60s --duration 40s --fault restart` | Bundles | 884 | 9.88 | 84 | 2,084 | 20.7; 21.5 | 8.0; 49 | 21.6 | 21.4 |
| | Plain | 1,060 | 10.06 | 88 | 2,078 | 9.6; 10.8 | 9.2; 75 | 25.2 | 4.3 |
| `--warm-up 15s --duration 25s --fault kill` | Bundles | 993 | 6.37 | 76 | 1,957 | 5.4; 5.7 | 3.3; 34 | 24.6 | |
| | Plain | 1,141 | 6.90 | 89 | 1,771 | 2.5; 2.8 | 9.7; 22 | 25.9 | |
| | Peer | 885 | 2.95 | 32 | 652 | 8.0; 10.2 | | 137.7 | |

**Nothing held the peak, the peer included, and the set-up is suspect.** `--ahead 40s` was chosen to save time, so packing resumed about 30 s into each run, on the cores of the senders and the sweeper. The three servers also shared one disk. Plain packs fell behind from 25 s, the peer from 25 s or later, and bundles from 15 s, in all three runs and with no fault yet.

## The peak in memory, with everything packed ahead

```sh
bench/compare.sh --runs 1 --node-cores 0-3/4-7/8-11 --load-cores 12-31 --rate 1250000 --dir /dev/shm --only SIDE --bundles=B CASE
```

Splitpoint is 5edf2397, and the peer that of 7b500f78. Single runs, all read back whole. An fsync costs nothing here. Both suspects were removed at once, so these runs don't say which one it was. This machine's disk took three synced writes of 1 GB at 2.3 to 2.5 GB/s.

| Case | | Saved, thousands a second | Nodes' CPU-s per million | Busiest node, % | Largest, MB | Acknowledgement p99; longest, ms | Sweeper's CPU-s per million; lag, s | Bytes | Kill to ready, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--ahead 57s --warm-up 20s --duration 25s` | Bundles | 1,250 | 5.53 | 58 | 1,805 | 219; 378 | 12.0; 19 | 18.9 | |
| | Plain | 1,249 | 8.62 | 90 | 1,817 | 420; 544 | 11.4; 19 | 24.0 | |
| | Peer | 1,250 | 5.28 | 55 | 243 | 102; 145 | | 95.3 | |
| `--ahead 101s --warm-up 60s --duration 30s --fault restart --fault-at 2s` | Bundles | 1,207 | 8.05 | 91 | 2,086 | 2,780; 3,143 | 6.4; 48 | 20.0 | 16.1 |
| | Plain | 1,219 | 9.21 | 92 | 2,060 | 1,327; 1,601 | 11.4; 63 | 24.0 | 3.5 |

- **Bundles take 1.05 times the peer's CPU, and plain packs 1.63.** The target is 0.7. The peer's own figure ranged from 2.35 to 5.28 over its three runs without a fault, so these are the kindest ratios.
- **Bundles are worse through a restart,** as they were on the disk. 91% of their shipments passed a node over, against 12%. They also stalled for up to 1.7 s in that run's warm-up, with no fault. Neither side's acknowledgements were back to normal when the run ended.
- **The sweeper takes 14 to 15 cores at the peak.** Its target is two.

### Real payloads

All three ran at the same time, at 5edf2397, each with two cores a node and four or five for its load. The flags were `--rate 1250000 --dir /dev/shm --ahead 41s --warm-up 15s --duration 15s`. Single runs; all held their rate and were read back whole.

| Case | | Nodes' CPU-s per million | Largest, MB | Acknowledgement p99; longest, ms | Sweeper's CPU-s per million | Bytes |
| --- | --- | --- | --- | --- | --- | --- |
| `--payloads json --scale 0.03` | Bundles | 18.79 | 605 | 87; 95 | 9.3 | 30.0 |
| | Plain | 31.09 | 850 | 86; 92 | 9.4 | 31.9 |
| | Peer | 11.36 | 193 | 102; 119 | | 524.3 |
| `--payloads keystrokes --scale 0.1 --trace friendsforever.json.gz` | Bundles | 6.40 | 646 | 88; 107 | 1.7 | 15.2 |
| | Plain | 10.70 | 831 | 87; 96 | 1.8 | 17.1 |
| | Peer | 7.43 | 186 | 102; 148 | | 261.3 |

## Twenty million events, against the release

```sh
splitpoint bench --events 20000000 --rooms 6000 --senders 40 --duration 5s --spools /dev/shm --dir /dev/shm
```

The commits ran alternately. No verdict was wrong or needlessly refused, of 221 a run, and the load was read back whole. The machine's host was busy during the first pair: the cores waited 262 and 103 s for it in all, against 8 s at most in the other runs.

| | cfadaba | da127b9c |
| --- | --- | --- |
| Time to a split, p50, ms | 100, 71, 72 | 90, 73, 87 |
| ... p99 | 3,560, 1,880, 2,187 | 2,344, 2,099, 2,928 |
| ... the worst | 7,184, 4,350, 4,361 | 5,076, 4,494, 6,183 |
| ... events replayed, p50; p99, in every run | 467; 294,677 | 368; 294,578 |
| `agree` to the end, p50, ms | 108, 78, 72 | 130, 112, 143 |
| `agree` with `--until`, p50, ms | 89, 65, 60 | 68, 60, 80 |
| The big room: saved, thousands a second | 843, 1,190, 1,241 | 803, 1,067, 1,037 |
| ... nodes' CPU-s per million | 8.24, 5.69, 5.40 | 8.83, 7.03, 6.91 |
| ... bytes a record a copy | 8.4, 8.4, 8.4 | 15.4, 14.0, 15.2 |
| ... the sweeper's CPU-s in all | 252, 168, 161 | 674, 490, 498 |
| ... its memory, MB | 2,082, 1,877, 1,955 | 3,555, 3,394, 3,439 |
| ... swept so many seconds after the last record | 58, 38, 36 | 26, 14, 24 |
| 6,000 rooms: saved, thousands a second (the generator set the rate) | 747, 1,341, 1,308 | 1,174, 1,442, 1,107 |
| ... acknowledgement p99, ms | 1,258, 285, 288 | 853, 490, 383 |
| ... nodes' CPU-s per million | 15.25, 8.65, 9.02 | 10.81, 8.28, 10.02 |
| ... the sweeper's | 5.79, 4.90, 5.02 | 5.29, 4.37, 5.90 |
| ... bytes a record a copy | 16.7, 16.0, 15.7 | 16.5, 15.6, 16.2 |
| ... the slowest of 21 queries, ms | 1,274, 1,396, 1,379 | 1,582, 1,702, 1,786 |

**This benchmark shows no gain in the time to a split, and some losses.** The slowest query is the same on both, `bisect big --until a:1820091`, with 632,000 replays. The sweep ends sooner, for three times the CPU: 8 to 11 CPU-s per million records, against a target of 0.5. The big room takes four fifths more bytes just after it is recorded, and `agree` at its end is slower. None of these was traced.

## Five million events, against the baseline

The same command with `--events 5000000`, since no time was left for twenty million. The commits ran alternately, with a limit of 90 s a run, on a busy host: the cores waited 44 to 145 s a run for it.

**All three runs of fcc4ef57 met that limit during their queries, so they give no time to a split.** The baseline's took 58, 64 and 63 s.

| | 34aa0df | fcc4ef57 |
| --- | --- | --- |
| Queries reported, none of them missed | 221, 221, 221 | 100, 100, 150 |
| Time to a split, p50, ms | 64, 73, 75 | |
| ... p99 | 175, 208, 180 | |
| ... the worst | 1,116, 1,460, 1,408 | |
| The big room: saved, thousands a second | 877, 734, 805 | 878, 770, 696 |
| ... nodes' CPU-s per million | 11.65, 11.91, 11.35 | 6.62, 7.38, 7.68 |
| ... bytes a record a copy | 8.6, 8.7, 8.6 | 12.3, 11.1, 10.6 |
| ... the sweeper's CPU-s in all | 228, 261, 254 | 219, 239, 245 |
| ... swept so many seconds after the last record | 6, 8, 8 | 32, 28, 22 |
| 6,000 rooms: saved, thousands a second | 852, 1,017, 904 | |
| ... acknowledgement p99, ms | 1,000, 459, 1,067 | |
| ... nodes' CPU-s per million | 17.93, 13.49, 15.78 | |

By the time that was left for them, the queries of fcc4ef57 took 0.2 to 0.4 s on average. That is slower than the baseline's, and than those of da127b9c at twenty million. Nothing here says whether the room, the host or a commit between those two is the cause. The baseline's generator also makes a different room, with a state of 20.4 MB against 22.7.

An unswept `bisect --local` on an export of `bench room --events 10000000 --shape healthy` was to follow each of those runs. The first run's time ran out before the export was made, so there is no figure.

## Twenty million events, against the baseline

The first command again, alternately, with time enough. No verdict was wrong or needlessly refused, of 221 a run. The cores waited 18 to 267 s a run for the host. Each commit's own generator makes its room and its questions.

| | 34aa0df | 682b41fa |
| --- | --- | --- |
| Time to a split, p50, ms | 62, 65, 60 | 88, 81, 81 |
| ... p99 | 164, 143, 139 | 2,750, 2,383, 2,235 |
| ... events replayed, p99 | 628, 625, 626 | 294,578 |
| `agree` to the end, p50, ms | 47, 48, 44 | 144, 126, 119 |
| The big room: nodes' CPU-s per million | 12.00, 10.51, 11.20 | 8.56, 7.49, 8.07 |
| ... the sweeper's CPU-s in all | 1,769, 1,890, 1,742 | 634, 629, 572 |
| ... bytes a record a copy | 7.9, 7.9, 7.9 | 14.9, 12.1, 16.3 |
| 6,000 rooms: acknowledgement p99, ms | 833, 599, 568 | 400, 398, 400 |
| ... nodes' CPU-s per million | 15.62, 13.31, 12.80 | 9.90, 9.30, 7.38 |
| ... the slowest of 21 queries, ms | 53, 86, 425 | 1,370, 1,824, 1,515 |

The nodes take 30% less CPU than the baseline's, and the big room's sweep 64% less. **But a split's p99 is 17 times as long.** The queries are as quick as those of da127b9c, so the commits since then didn't slow them at this size.

## Not run

Three runs of each case at the peak; ten minutes with expiry; a paused node; flat out; twice the capacity; the recorder's CPU.
