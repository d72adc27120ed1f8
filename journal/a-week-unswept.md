# A week's room, unswept

## The problem

The target is 400 million events from an export in 45 s, on 16 cores and in 8 GB. Nothing over 20 million had been timed since
[collation](collating-and-jumping.md), and a room of that size is mostly fixed costs: its 54 faults and six partitions. So each round and each
search was logged in one of 24 million, to find what grows with the room and runs on one core.

## What changed

| Found | Change | By itself, on 24 million events and four shared cores |
| --- | --- | --- |
| A search for a cold key named the keys of a ninth of all earlier blocks, where a thirtieth was meant. It took up to 0.5 s, with the pass standing still. A leg that goes on through a partition overlaps the next ones, and its note of keys was dropped whole. | A note keeps what no other covers. Filters take 12 bits a key, not 8. | With the next row: the longest search from 300 ms to 60; 1.11 GB read to 0.83; 45 CPU-s to 37 |
| Each leg and each landing decodes some 9,000 records of every log for its run-up. One core takes a partition for 0.8 s, while the others may only go 0.45 s ahead. | Legs and jumps grow four times as long. | Not timed alone |
| The collector ran at every quarter of the heap, through a cache full of pointers. | The heap may grow by 160 MB a core, up to 2.5 GB. | Nothing on four cores |
| Slots and records were built on the stack and copied, which waits for the narrow stores. | They are filled in place. | Those lines had 3% of a profile. Not timed. |

Recording through a node takes 7 µs an event, on four cores. `bench room --out` writes a file with the same chains, checkpoints and blocks in 1.9.

## The result

A new room of 223 million events on three replicas, 5.2 GB, in the page cache. On 16 cores of a quiet AMD EPYC. All runs named the planted first
culprit, and the planted first split that lasts.

| | Runs | Seconds | CPU-s | Replays | GB read | GB of memory |
| --- | --- | --- | --- | --- | --- | --- |
| d4135aae | 1 | 33.9 | 390 | 22.8M | 8.8 | 1.0 |
| With those changes | 3 | 16.9, 18.2, 18.5 | 259 to 283 | 26M to 27M | 6.2 | 2.3 to 2.5 |

**400 million wasn't run,** since to write it takes 13 minutes. At this pace it would take about 33 s. The pass used 15.4 of the 16 cores, and
went evenly: 75 million events at 8.8 s, 146 at 14.9, and all at 18.5, the first tenth with replays. Only the filters grow with the room, by about 130 MB for
another 177 million. From a cold disk, the check of every byte comes first, and would set the time.

Of 286 CPU-s, outlines take 147, numbering and matching 70, replays and their choice 29, decoding 15 and the collector 11. The pass itself takes 2.

**A short room can be slower than a long one.** With 12 million events the same cores took 13.3 s, since more faults then lie inside partitions. Each
sends its partition to rounds, for 2 to 3 s on about one core. The bisection that looks for a lead beside the pass may end in one too, and
then searched backwards for thousands of keys. [An index that keeps up](hard-rooms.md) since took a room of 6 million from 4.4 GB read to 0.4, and from 86 CPU-s to 47.

## The answers of `--exhaustive`

10,048 new rooms of `TestCampaign`, from seeds 9200000 and 9300000, with the audit on. For this run each was asked exhaustively, unswept, swept and from an
export, and then within a range exhaustively and unswept. The judge of real states graded each answer.

| | Rooms |
| --- | --- |
| One answer in all ways, which the judge accepted | 10,008 |
| Two answers | 0 |
| A needless refusal, or a needless doubt of healing, which ends the room's questions. Each one that was printed came from `--exhaustive` itself, so those rooms weren't compared. | 38 |
| The audit failed, as below. With its replacement, all 76 rooms of that kind pass. | 2 |

208,000 landings were audited, 4,800 of them with damaged keys. Most of these rooms are short, in blocks of a few records. Eighty new rooms of 3,000 events, from seed 9400000 of `collate`'s test, also got the exhaustive report.

Two things came of the audit, the first before this run.

- [A landing could lose a lane's last match](bugs/landing-loses-a-lanes-last-match.md).
- **The audit was too narrow.** In `one_key_drifts_on_most_replicas`, seed 9200039, a key drifts alike on all replicas, which is no split. A round notes
  that only if it also has the key's use before. The audit's one long round did, and the jump didn't, since the uses lay in two blocks. Rounds that end
  with those blocks don't either. So a landing must now equal one round, or else a round for each block. It never accepts a state that no rounds give.

A later run of 40,548 rooms with habits failed the audit in seven, of which three were read. Two were [an own hash that a landing dropped](bugs/landing-drops-an-own-hash-that-is-given-again.md).
The third is [still open](open-leads.md#verdicts-and-ranges).

## Swept, with a node down

A closed room of 12 million events on three nodes, of which one was killed, with a sweeper, all on the four cores that asked. `bench verdicts`, in one run,
with no wrong answer. The target is 100 ms and 3,000 replays at the 99th percentile, and only the first row meets it.

| Question | Asked | Median, ms | Slowest, ms | Most replays |
| --- | --- | --- | --- | --- |
| The whole room | 5 | 63 | 68 | 267 |
| A split within random bounds | 77 | 117 | 3,505 | 207,558 |
| A position inside a partition | 5 | 3,682 | 4,987 | 363,009 |
| Two recent hashes | 5 | 136 | 231 | 579 |
| `diff`, beside a compiler | 10 | 578 | 826 | |

The two slowest of the random bounds lay [inside a partition](bugs/until-inside-a-partition-replays-it-all.md). In their profiles the
rounds took 1.0 s, the last judgement 0.8 to 1.4, and a survey whose leaves all lay out of range 0.6 to 0.75. A survey now ends where a lane first takes
an event that not all have in the range. In three runs each, in turn, those two read 14 and 15 MB in place of 23 and 24. They took 2.3 to 3.3 s against 2.6 to 3.8,
so the gain in time is within the noise. My first two cures missed: a bound by time has no cut as its limit, and a search for a cut runs on past the range's end.
