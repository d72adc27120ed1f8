# What a cold query spends its time on

This tells of the first verdict core. [What the verdict's core costs](verdict-cost.md) supersedes its figures.

All figures are from a 32-core VM that was shared with other work, at a load average of 60 to 110. Times are inflated; replays and bytes are not. The room is `bench room --events 4000000`, still growing, with 54 faults and six partitions, and the queries are `bench verdicts`.

| Step | Split p50 / p99, ms | Replays, p99 | MB read, p50 / p99 |
| --- | --- | --- | --- |
| First version (a 10M room) | 224 / 3,000 | 651,000 | 1.6 / 25 |
| Findings reused where a range ends in a partition | 236 / 1,260 | 158,384 | 1.5 / 15 |
| ... and replay only if the doubtful finding matters | 208 / 502 | 777 | 1.6 / 9.2 |
| Exact seeks, short read-ahead, remembered places, a heap floor | 111 / 207 | 814 | 0.7 / 2.6 |

## A range that ends inside a partition

Every slow query had an `--until` there. The cut is then one side's events alone, and the other side applied those only afterwards, mixed with its own. Constructing it replays the whole partition, which no tuning avoids.

But the sweeper has already been through those events. A finding is in the range if its event is in the cut, and that needs no replay. Two things can't be read off the marks. One is an order split that shows only at this cut, which is one of the two faint cases. The other is whether a split that healed inside the partition healed before the cut or after it, so that falls back to replay.

My first version fell back if any finding on the page was in that doubt. One page held all 54, so it fell back far too often. Now only a finding that is about to be named counts.

## Round trips weren't the cost

I expected the 19 probes of a search to matter, and hinted every search so as to avoid them. A trace of the calls showed the opposite. A checkpoint costs 26 kB and 1.3 ms; reading the 8,192 events between two checkpoints costs 200 kB and 15 to 40 ms, nearly all of it decoding into fresh pages.

- The search stopped within 32,768 positions "to save round trips", and the scan after it read ahead four times what it had used. One lookup read 24,000 events to use 2,000. It now goes to the very checkpoint, and reads as far as its hint.
- The same event was looked up three times, once for each comparison. Other pairs' findings usually give its position for nothing.
- The collector took a fifth of the CPU while the heap grew from nothing. An untouched 256 MB slice holds it off.

## A full scan

On 20M events the first version read 2.3 GB of a 447 MB file, and took 18 µs of CPU an event. I had assumed that three pairs would keep in step by themselves, since the leader waits for reads and the followers hit the cache. They didn't: once a follower fell out of the cache it paid for every read again, and stayed behind. They are now paced.

| 8M events, three replicas | CPU an event | Read |
| --- | --- | --- |
| First version (20M events) | 18.7 µs | 5.1 times the file |
| Paced; a verified record is flagged instead of looked up in a shared memo | 9.3 µs | 1.1 times |
| Slots that are in order aren't kept | 7.0 µs | 1.1 times |

The shared memo of replays stays for small queries, where replays are counted. On a long scan its cache misses cost 19 s against the reducer's own 23, so it is bypassed there.

## What the real room found

Four faults showed only at full size, or under load.

- **A drift of a key that was never touched before** can be placed only by reading back to the log's start, and each pair did that on both sides. The first unswept query had read the room once after eight minutes, and was still tracing three such drifts when I stopped it. A query now traces a drift only if it is about to name it, the side that holds a value goes first, and blocks whose names column lacks the key are passed over undecoded.
- **A skipped first write** caused the same search, for nothing: with no touch on the other side the key's values weren't noted, so its next touch looked like a second drift. The sweeper stood still for over a minute at 47.8 million events.
- **A room that stopped with its replicas at different cuts** was visited twice a second for ever, since its ragged tail was examined again each time and counted as activity. Six hundred of them kept seven cores busy.
- **Repair copied a room's marks in one reply.** With a million splits that was 750 MB, and nodes reached 8 GB. Bounded, they stay near 2.

I guessed that huge pages would help every process, since page faults stood high in each profile. On the shared machine the runs contradicted each other (3.2 and 1.2 s against 2.8 and 2.2), and they made the heap floor resident, so that was dropped unsettled.

The unswept query then missed its two minutes, at 191 s and 9.5 µs of CPU an event, and read 21 GB of a 9.6 GB room. [A later entry](unswept-scan.md) says why.

## Round trips were the cost, on real machines

With 3 ms between machines, a query made 25 to 35 calls one after another. Threading a plan through the verdict's logic would have tied every rule to the network. So a separate step guesses what the logic will ask for (`verdict/measure_foresee.go`), from the book alone, and fills the caches all at once. A wrong guess costs bytes and nothing else. With that, and the heap in huge pages, the median went from 120 to 50 ms with round trips of 3 ms.

Three kinds of slow query went with it.

| Query | Before | Now |
| --- | --- | --- |
| An `earlier` refusal with a damaged cold key | Traced the key back, 13 to 15 MB | The sweeper passed those records and found no drift, so there is none to trace |
| A range that ends in a partition, in which a split healed | Replayed the partition, over 100,000 events | Replays that key alone |
| A live end after a million unhealed splits | Read every finding, up to 12 s and 5 GB | Waits for the sweeper to pass the end, for at most as long as reading would take |

What is left is flat. Of 85 ms of CPU on two shared cores, 14 are the program's start, and under a third of the rest decodes blocks.

## The slowest hundredth

On the 400-million room under load, the slowest of 200 queries took 160 to 190 ms. Their traces showed three causes.

- **Hedges crowded the link.** A query sends thirty reads at once, and the last of them takes longer than the 10 ms after which another node is asked. One query read 5.7 MB where its like read 1.8. A node that is answering other calls now gets up to four times as long.
- **Searches across a partition** galloped and bisected for four or five round trips, and two or three of them came in a row. But a checkpoint's cut says by how many events it is off, and each of those takes a position. One jump by that count usually lands on the place.
- **A culprit inside a partition** was looked for on the other replicas only once it had been chosen. The guessed ones are now looked for from the start.

| 120 queries on 4 million events, with 10 ms added to each call; one run each, on four shared cores | Slowest split, ms | Slowest `earlier` | Mean of all |
| --- | --- | --- | --- |
| Before | 583 | 633 | 142 |
| Later hedges, and the jump | 411 | 387 | 134 |
| ... and the early search | 320 | 215 | 124 |

I considered searching on the nodes, in one call. It would send a cut of 29 kB with each question, and every kind of source would need it. I also expected to save bytes by reading one replica alone inside a partition, but a block holds the same positions of all of them.

A room whose one key takes every write replays about 5,700 events for a split. I put some 4,000 of those down to replaying that key with and without the fault, to see whether it was overwritten under a later split. Taking the recorded values for one of the two would halve it, and would be wrong where a second fault lies in between.

## A wrong `agree`

The last run on the one-hour partition had two wrong answers in a hundred, which no earlier run had shown. A range that ends inside a partition takes the sweeper's findings as far as the last recorded boundary near its cut. But the end of a visit is a boundary that isn't recorded. Where a visit had ended just before the partition, the partition's window began after the last recorded one, and its findings were left out. So it depended on when the sweeper had come by. Findings now count up to the next recorded boundary. The oracle's rooms were too small to take this path at all.
