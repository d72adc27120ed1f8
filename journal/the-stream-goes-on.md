# The stream goes on

The sweeper's stream could only say that a room was calm, or give it up. A room that it gave up was visited at each change until it had been seeded and had warmed up, which took 30 to 60 s. A lost server did that to each of its rooms, and a listed split did it for good. Only one referral in 40 was a real difference.

Now the stream goes on wherever it can, and raises one doubt for each thing that it leaves out. A doubt costs one visit.

## What each change gained

`bench day --scale 0.02 --rooms 60000 --servers 800 --deploy 4m --sick 0.025 --storm 800 --packed 0 --pages 0.5 --forms hashes --duration 120s --seed 21`, on four cores of a busy machine, one run each. It has 1,200 rooms on 16 servers, so a sick server touches a quarter of them. Visits got cheaper between these runs for other reasons, so only the counts compare.

| Visits for | Going on past a lost server | And waits that end | And going on beside a split |
| --- | --- | --- | --- |
| An old snapshot or a replaced run | 355 | 511 | 566 |
| An event that waits | 397 | 28 | 33 |
| Records that the stream's node seems to lack | 317 | 16 | 16 |
| A seed and its warm-up | 233 | 254 | 39 |
| A listed split, or a doubt beside one | 474 | 391 | 337 |

The first row grew because its visits no longer fall together with the others'. The first column's own gain was measured on an earlier prototype: 61 visits a second fell to 19.

- **A stalled log is only behind** if, on each key, some log has gone on from its value. The rule before wanted every other log to have been there, which no log that has joined since ever has.
- **A recorder that is back** gets the time for a block. Its records were in the head before they were in the stream, and that passed for a node's hole.
- **Ended logs** leave a stub of eight bytes. A room with over 1,024 logs never streamed again.
- **Beside a split,** damaged keys are checked by replay and by each log's own last value. Most of the visits that are left come in a split's first half minute, and few rooms outlive that in so short a day. In `TestAListedRoomReturnsToTheStreamAndItsNextSplitIsListedWithItsBlock` a listed room has one visit a minute.

## Options for a listed room

| Option | Why not, or why |
| --- | --- |
| Mask the listing's keys, as for an expectation | Damage spreads to keys that no listing names, and a mask hides a second fault on its key. |
| Seed it again, and learn the damaged keys | Built first. The seed and warm-up took longer than most such rooms stayed loaded: 391 visits, and 254 for seeds. |
| Never end the watch | Chosen. |
| Tell healing from the stream alone | Tried, with a doubt whenever the states were equal. The audit kept finding rooms that healed because a replica had left, which only the roster knows. So a room that differs is also listed once a minute. |

While a listed room only awaits its second listing it is visited every ten seconds. A busy one had two visits a second, and each fetched a whole block. In a small day with old rooms those visits fell from 297 to 122, but their CPU stayed at 3.5 s. Part of that was a mistake of this change: a block from before a seed passed for a new run of a log that had ended, and the watch never warmed up. With that mended, a day of 80 s in place of 100 had 69 such visits, and 1.6 s.

A skip still ends the watch, since the stream's cuts have no holes.

## The audit

`TestTheStreamIsNeverCalmAmidLostServersWhereAVisitListsSomething` delivers generated rooms in runs, with late and lost tails, stalls and old snapshots. After each round in which the stream vouches, a new sweeper must list no split that the last visit didn't.

With safeguards removed, in 2,400 rooms:

| Removed | Rooms that fail |
| --- | --- |
| None | 0 |
| All three doubts at a lost server | 38 |
| The doubt at a late tail | 7 |
| The test of whether a log is only behind | 4 |
| The members' lists, before a log is let go | 1 |
| Any one of the three doubts, in 1,200 rooms | 0, since another covers it |
| A log's own last value of a damaged key | 0 |

The package's scripted tests have a case for each of those.

It found [three](bugs/visit-in-doubt-skips-its-newest-records.md) [older](bugs/replica-behind-an-ended-log-is-not-listed.md) [bugs](bugs/excused-log-hides-a-later-order.md).

## The splits that stayed unlisted

Four were traced, from the days' exports and the sweeper's own trace. None was the stream's. Three were drifts in rooms whose restores name no source. Two of those rooms were listed as differing for no known reason, and the third's split was posted, and then became undecided for `bisect` too. One was a skip beside a lost server's unsealed log. The visit that [skipped its newest records](bugs/visit-in-doubt-skips-its-newest-records.md) could leave one unlisted too, but no day was seen to.

## Marks

A page reads all that has no marks. They were due at 16,384 records with time to spare, and at 65,536 on one worker that rested half the time. They are now due at 8,192, or 4,096 within a minute, and at 16,384 on eight workers at any load. Each record is passed once either way, so the price is in openings: 122 visits for marks where there were 15. Under a short retention a calm room is also visited for that, now half as often: in a day with 8 minutes those visits had 600 records each, and took a fifth of the visits' CPU. A busy room's blocks have 8,192 records, so a lower number would change nothing there.

## Backlogs and proofs

Neither may [take the cores from alarms](bugs/backlogs-and-proofs-hold-up-alarms.md) any more. That change has only its tests: on four cores the sweeper kept up with any past that the nodes could take.

## What is left

With one sick server in 48, a day of 100 s at 39,000 records a second took 6.7 µs of the sweeper for each record, its reducer and fixed costs included. Its lag was 12 to 20 s, and it listed all 35 splits within 19 s. Marks took 3.0 µs for each record that they covered, and the stream 0.95. Only about half of the records were marked in so short a day, so a long one costs more.

With old rooms and only nine servers it took 24 µs, since each loss there touches nearly half of the rooms:

| Visits for | Count | CPU, s |
| --- | --- | --- |
| An old snapshot or a replaced run | 969 | 5.2 |
| Records that the stream's node seems to lack | 546 | 3.0 |
| A listed split, or a doubt beside one | 105 | 2.2 |
| Marks | 170 | 1.3 |

The second row is recorders that came back before the first look at their heads. A head could say that the log had paused.

Memory wasn't worked on. With 1,200 rooms the live heap was 0.4 GB, with no large part.
