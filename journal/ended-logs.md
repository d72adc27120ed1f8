# Ended logs

## The problem

With pod names a room gains over 1,000 ended logs a day, and keeps a week of them. A replica that keeps its name gains as many runs. The aim was that a visit, a page and a head cost at most 1.2 times as much at ten times the logs. **Reads and bytes of later heads now meet that. CPU doesn't:** it is linear, at 15 to 40 µs a log.

Three loads were used, on three cores of a busy machine, in single runs. Times varied twofold from one minute to the next, so trust the counts.

- **Deploys:** three real nodes, and rooms of 100 to 10,000 closed logs with `members`, written as in `bench aged`.
- **Moves:** a room in memory that moves one replica at a time, in seven ways (`cost_ended_logs_test.go`).
- **The day's old rooms:** `bench day --age 1` with 20,000 events in each, so 2,000 moves, 20 healed splits and 8 seals.

| Deploys, ms | 100 logs | 1,000 | 10,000 |
| --- | --- | --- | --- |
| A visit to a healthy room, CPU | 8 → 5 | 68 → 17 | 10,488 → not run |
| A visit to a split room, CPU | 31 → 18 | 258 → 14 | not run → 145 |
| A later head, the reader's CPU | 3.2 → 2.1 | 15 → 6 | 262 → 27 |
| A later head, kB | 45 → 4 | 577 → 4 | 5,523 → 4 |
| A bare question that finds a split | 198 → 33 | 523 → 56 | not run → 234 |
| `--live` | 29 → 30 | 88 → 51 | not run → 223 |
| `agree` | not run → 75 | 2,650 → 385 | not run |
| Two hashes, after only | 33 | 71 | 325 |
| An opening, the three nodes' CPU, after only | 3.5 | 5.2 | 5.8 |

Questions are whole processes, and the later figure is the median of three. It also has that day's changes to visits, marks and round trips.

## What each change gained

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| The roster weighs each list once, and a link remembers whether its source only checked its state again | 1,000 moves with a check after each snapshot: a visit | 5.5 s, 1,004 logs read | 18 ms, 4 logs |
| A start is held against the oldest lives first, until its events are found | 1,000 moves from a peer: a visit | 1,003 logs read | 3 |
| Healing is held to the last logs, and to all only if those end equal | 1,000 moves: a bare question | 211 ms, 1,004 logs | 40 ms, 9 logs |
| A stored cut rules out that an old snapshot carries a split | 1,000 moves with no `from`: `--live` | 1,000 logs | 4 |
| Later heads leave out closed logs | 1,000 logs | 577 kB | 4 kB |
| And a long log's closed runs | A test of 60 runs | 70 kB | Under 4 kB |
| A search by time takes no new head for an ended log, and one call for all earlier runs | The day: `--since`, pod names | Over 5 s | 2.8 s |
| And no call where the book's clock is earlier | The same: time in searches | 1,265 ms | 21 ms |
| A bound by position goes by old logs' stored cuts, and by links that say their source had no hole | 240 moves after crashes: `--since` and `--until` | 86 logs read with the cuts alone | As at 24 moves |
| A query ends a lane 16 events after it has moved, and not 4,096 | 40 moves, 600 events apart: unswept; `--exhaustive` | 1,130 ms; 3,592 ms | 269 ms; 372 ms |

Not measured alone: links in binary, a forest in a few allocations, written-off pauses by a search and not pairwise, and a description that all heads share.

**A wrong guess.** The cost was expected in the book and the head. Most of it was the roster, which weighed each pair of lists, and only in rooms with `members`. `bench aged` gives its past none, so it never showed there.

## Heads

[Retired logs](retired-logs.md) were those that had closed and expired. From level 4 a closed log is retired at once, if it is whole and the nodes agree on its floor. Its digest covers each run's claim, floor and extents, so a late run, a new log with an old epoch, damage or expiry makes the node answer in full. Whoever acts on which node holds what, as an acknowledgement does, still gets a full head.

Runs are handled another way: the reader puts the known ones back into each answer. That is exact and needs no second poll, but saves only the bytes and their decoding. Logs aren't done so, since laying them out again is most of their cost.

## Why they aren't folded

A fold would keep ended logs out of the head, the forest and the book, behind a digest. Two forms were worked out, and neither was built.

- **As if they had expired.** That is a room that every stage can judge. But its roots are blind, so a drift in a cold key gets a weaker answer than the whole room gives, and the sweeper would store that.
- **With a bridge,** one life that stands for the folded ones and fails any read, so that the question begins again with all logs. The rules that go over all lives for a rival source would miss the folded ones, and no read would show it.

Both must keep the logs around each healed split, since a listing and a page go through those again. The day's old rooms have one in every hundred moves, so there a fold would be tried and dropped each time. It needs a healed split to be written up once and for all first. A report also names each log that it leaves out.

## What is left

| At 10,000 logs | Cost |
| --- | --- |
| A process's first head: each node sends every run | 175 ms, and 29 ms on each node |
| A later head: the node digests each run, and the reader lists each log | 27 ms, and 5 ms on each node |
| A visit: the forest, the extent and the roster are made anew | 15 µs a log |
| `agree` holds its claim to the end of every log, which is what catches a mistake of the judge | A read of each |
| Each healed split is read again by a page and a listing | About three logs each |
| Where each replica has an origin of its own, cuts grow with the moves. Only the last 32 large ones are stored. | `agree` takes 3.4 s at 4,000 |
| A log of thousands of runs is laid out again for each head | About 5 µs a run |
