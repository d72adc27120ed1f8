# What the fixes cost

Each file in [bugs](bugs) has its own cost. This is the whole, on one benchmark:
`splitpoint bench --events 1000000 --rooms 6000 --senders 40 --duration 5s --spools /dev/shm --dir /dev/shm`,
alternately on 34e9928 and on 9a885a5, on a 32-core virtual machine that ran nothing else. No verdict was wrong.

| Three runs each | 34e9928 | 9a885a5 |
| --- | --- | --- |
| Node CPU-s per million records | 12.9, 9.4, 10.1 | 10.1, 9.5, 9.8 |
| Sweeper's CPU-s per million | 5.6, 4.9, 4.9 | 5.0, 4.6, 5.0 |
| Senders' CPU-s per million, with the generator | 12.1, 10.3, 10.9 | 11.1, 10.5, 10.6 |
| `agree` on 21 small live rooms: the median, ms | 74, 72, 64 | 55, 63, 61 |
| ... the slowest | 523, 655, 1,384 | 1,030, 1,635, 1,453 |
| The whole run, s | 46, 43, 43 | 46, 50, 47 |

The cost of a record didn't change beyond the noise. The slowest query, in the busiest room, and the whole run took longer, and why was not traced. The time to a split in the big room wasn't kept.

The later fixes, in the same way:

| Three runs each | 9d1693f | 0c854b0 |
| --- | --- | --- |
| Node CPU-s per million records | 13.0, 10.4, 9.7 | 9.3, 10.4, 10.4 |
| Sweeper's | 5.4, 5.4, 5.0 | 5.3, 5.7, 5.2 |
| Senders' | 11.5, 11.4, 10.8 | 10.3, 11.6, 11.3 |
| The slowest `agree` on 21 small live rooms, ms | 457, 1,378, 1,427 | 1,094, 376, 785 |
| The whole run, s | 49, 46, 45 | 45, 45, 46 |

| Three runs each | 9c810b3 | c14d29f |
| --- | --- | --- |
| Node CPU-s per million records | 11.5, 9.1, 9.5 | 9.3, 9.6, 9.3 |
| Sweeper's | 5.6, 4.7, 4.9 | 4.9, 5.5, 4.9 |
| Senders' | 11.2, 9.6, 10.3 | 9.8, 10.7, 10.0 |
| `agree` on 21 small live rooms: the median, ms | 65, 71, 66 | 64, 65, 81 |
| ... the slowest | 948, 1,638, 1,090 | 1,407, 1,401, 1,387 |
| The whole run, s | 45, 44, 45 | 45, 45, 43 |

## All the fixes together

The same command with `--events 20000000`, alternately on 34e9928 and f8015fe. No verdict was wrong or needlessly refused. Nothing was tuned.

| Three runs each | 34e9928 | f8015fe |
| --- | --- | --- |
| A split in the swept big room: the median, ms | 54, 54, 56 | 64, 78, 69 |
| ... the 99th percentile | 2,083, 2,019, 2,193 | 2,190, 3,103, 2,147 |
| ... events replayed, at both | 467 and 294,677 | The same |
| ... MB read, at the 99th percentile | 7.6, 7.6, 8.7 | 9.5, 9.3, 9.4 |
| `agree` to its end: the median, ms | 39, 36, 35 | 83, 101, 88 |
| `agree` on 21 small live rooms: the median, ms | 54, 59, 89 | 61, 73, 84 |
| ... the slowest | 664, 1,114, 934 | 1,352, 1,312, 1,386 |
| Node CPU-s per million records: the big room | 6.7, 6.2, 5.9 | 6.4, 6.3, 6.7 |
| ... 6,000 rooms | 12.2, 9.2, 9.6 | 9.2, 10.2, 9.8 |
| Sweeper's: the big room | 1.7, 1.6, 1.5 | 1.8, 1.8, 1.8 |
| ... 6,000 rooms | 5.5, 4.9, 5.4 | 4.7, 4.9, 5.1 |
| The whole run, s | 141, 140, 135 | 151, 157, 152 |

A split takes about a quarter longer, and `agree` on a big room over twice as long. A node's cost didn't change beyond the noise.

## Availability

- While any recorder is paused or cut off, or its machine has vanished, no room with a closed log in use gets `agree`, until it is back or `seal --silent-for` covers it.
- While a recorder is dead with no successor on its spool folder, rooms in which a closed replica is behind are refused, as are unknown names. That lasts until `seal` covers it, and probably covers most Yjs rooms.
- The same holds for closed rooms after a kill that half the nodes missed, while a recorder of an older release runs, and while a Go server's queue is over 10 s behind.
- While a recorder is cut off, a room is also refused if a log with automatic positions was opened again since, or if a closed log seems to have skipped an event. The sweeper holds such skips back.
- While one of a room's nodes is paused or cut off, a roll call takes half a second longer: 0.58 s for a closed room's `bisect`, against 0.07.
- A hole in the last 10 s of a sealed log refuses its room, unless the other replicas are named or the range begins after that one has left.
- A query that meets a hole younger than 10 s at a live end waits for it, and an export that ends in one refuses. The week's pages take 10 s at the 99th percentile, probably for that.
- A node whose folder was copied or restored needs every peer once before it is ready.
- A cluster of one node answers nothing between `admin add` and the second node's start.
- After the upgrade every room is swept again.

## The gate, against cfadaba

`splitpoint bench --events 2000000 --rooms 6000 --senders 40 --rate 200000 --duration 5s --queries 80 --seed 6`, alternately on an idle machine of 32 cores, three runs each. No answer was wrong or needlessly refused.

| | cfadaba | 7cb8d98 |
| --- | --- | --- |
| A split, p50, ms | 64, 63, 57 | 76, 81, 68 |
| A split, the slowest of 64 | 587, 630, 472 | 457, 546, 479 |
| A true refusal as `earlier`, p50 | 87, 76, 72 | 101, 118, 97 |
| `agree` on a small closed room, the slowest of 9 | 1,265, 1,358, 1,358 | 162, 157, 142 |
| Nodes, CPU-s per million records of the load | 11.5, 11.3, 10.2 | 11.4, 11.4, 10.3 |

**What failed first.** On bde2f0c the like benchmark with 4 million events didn't end in 130 s, where cfadaba took 51 to 68. No test had shown it, since generated rooms have few origins. Each doubt of a log's start looked up an event for every origin on which that log was behind, and each healed finding asked for that doubt. A query took several seconds.

| Change | Effect, in single runs on a busy machine |
| --- | --- |
| An event follows the start if its origin's previous one does, with no lookup | A split's p50 fell to 115 ms, and the whole room's query to 1.1 s |
| `mendedInPart` tests its cheap condition first | That query's CPU fell from 1 s to 70 ms |

Of those 70 ms, 50 are still `findings.doubt`, which keeps no results between calls. Keeping them wasn't tried, since the stages change the findings in between.

## Against eaa506e6

The command of the last section, in the same way. No answer was wrong or needlessly refused.

| | eaa506e6 | 70c234f9 |
| --- | --- | --- |
| Nodes, CPU-s per million records of the load | 9.4, 10.0, 10.1 | 9.8, 8.8, 9.5 |
| Sweepers, the same | 2.8, 5.2, 3.0 | 2.8, 2.5, 2.6 |
| Acknowledgement p99, ms | 93, 97, 93 | 93, 93, 93 |
| Sweeping the big room, CPU-s | 97, 114, 109 | 121, 97, 106 |
| A split, p50, ms | 72, 74, 79 | 102, 99, 106 |
| `agree` to its end, p50 | 107, 122, 116 | 146, 144, 173 |
| `agree` on a small room, p50 | 39, 34, 37 | 48, 44, 46 |

Capture and sweeping are within the noise, though three earlier runs had nodes at 8.0 to 8.8 against 8.8 to 11.5 on a2584a0d. A verdict takes about a third longer, which wasn't profiled.

The shares are from seeds 8101 to 8103, with these two side by side:

```sh
splitpoint bench week --names pod --seed SEED
splitpoint bench fleet --seed SEED --rooms 150 --rate 300 --servers 20 --keys 4 --pages 160 --healthy 80 --duration 70s --sick 2
```

| Right at the first try | eaa506e6 | 18971f5e |
| --- | --- | --- |
| The week's pages | 2,122 of 2,147 | 2,061 |
| ... refused though all records were saved | 0 | 55, of which 44 are brief skips |
| The fleet, in rooms that follow the guide: pages with two hashes | 247 of 249 | 241 of 243 |
| ... with none | 249 of 249 | 127 of 243 |
| ... healthy rooms | 128 of 128 | 56 of 124 |

None was wrong. The aim was to lose one point of the pages at most. The week lost 2.8, and the fleet's pages with no hashes 48, since [every pause in a silence now refuses](missing-runs.md#with-every-pause). Both rules stay, because each ends a wrong answer that was shown.
