# A visit costs by what is new

In a long day the sweepers fell ever further behind, since a visit's cost grew with its room's past. `internal/debug/visit/age_test.go` now plays each mishap in a room of 4,096 events and in one of 40,960, and counts the records and the bytes of marks. The days below ran on four cores of a busy machine, once each, so only counts and shares are given.

## A late tail

| At 40,960 events | The visit's records | Marks written | A query's records |
| --- | --- | --- | --- |
| Discard the book | 248,611 | 761 kB | 130,017 |
| Go back to a snapshot, and index the moved log again | 41,985 | 128 kB | As with no late tail |
| And go back to a former index | 1,185 | 7 kB | The same |

An index can't simply be cut short, because a merged list has only each key's last value. Three ways were weighed:

- **Index only what can't move.** Nothing says when a run's tail has come for good.
- **Keep directories at growing distances.** A busy room passes a segment in seconds, so a tail that is a minute late needs many.
- **Keep the one from before each of the last two runs.** Chosen. A late run can land nowhere else, however late it is. The directory before the newest replaces the list of retired entries.

The first search for the snapshot only doubled its steps, and often went back twice as far as it had to. It now bisects too. The first test of answers passed with the links' check taken out, since its restores had no provenance. It now has some, and compares the stored links with a new sweeper's.

## A replica that has stalled

While one lane lacks the others' events, none of those reach the screen. A lane that then ends is judged against each other one, with replays.

| | The judge's last matches, of the visits' own goroutines |
| --- | --- |
| Before | 40% |
| A round ends where a lane with no writer is overdue | 30% |
| And lanes end from the shortest on, with the screen in between | 19% |

Queries did the second too at first. One specimen then got another answer than the oracle's, from the same three incidents in another order. So only the sweeper and its listings do.

## The book

| 2,000 logs | The book, as each visit writes it |
| --- | --- |
| All rows | 125 kB |
| Edits to a base | 1 to 8 kB, and a new base after 8 kB of changes or 5 minutes |

The base is a second read for a query in such a room, and is as large as the book was. To store the ended logs apart would do the same, but a closed log may open again and a link may change. Edits need no rule for either.

## The index

Each segment was read again when it was due, as whole blocks, which a node has to spell out.

- Digesting records as they pass fetches 12,600 where it took 17,900, in a test of 6,000 new ones. But it lasts only while the room stays in memory. On a day of 80 s, whose long logs were nearly all in listed rooms, it served 9 extensions of 64.
- The others now read through the cache. Over both changes the nodes' work for the sweeper went from 0.17 cores to 0.10. Listed rooms returned to the stream meanwhile, so that is no gain of these alone.

## Old splits

With 102 healed splits, four visits from the stored book read 148,000 records. Stored write-ups made that 26,000, and a note that a split's records list the same keys 18,000. The note spares a query 17,000 too. To skip one premise of the gate for a listed split gained nothing: two more read the same records.

## What still grows

| | Measured |
| --- | --- |
| Opening a room goes over all its logs, and so does spelling its rows | About 20 ms at 2,000 logs, and a fifth of that at 200. A visit that only follows doesn't open, but any check makes it. |
| A listing reads two records of each listed split, up to 64, and all pages of closed incidents | 18,000 records and 76 kB at 102 healed splits, against 1,700 and 14 kB with none |
| A listing of a split that outlasts retention searches for its key and for a check | 25,000 records at 20,480 events, and 50,000 at ten times that |
| A restore of an old snapshot passes again from before that | By the snapshot's age |
| A snapshot lists what was read of each log | Not measured |
| [A stretch that outlasts retention](bugs/stretch-that-outlasts-retention-is-swept-again.md), and [over 1,000 gaps](bugs/some-rooms-cost-seconds-or-gigabytes.md) | Not tried |

A visit for marks takes about 2.6 µs a record, with one every 5,000 records. About 30% of the visits' time is the spelling of short records. To land in calm history without judging it was not tried: the index and the clocks need every record anyway, and feeding and screening are under a quarter of that time.
