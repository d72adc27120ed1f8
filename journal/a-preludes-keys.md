# A prelude's keys

In a live, swept room of 400 million events with no opening restores, a split took 716 ms at the median and read 57 MB. cfadaba read about 5. [Proving a start](proving-a-start.md) had foreseen it: to know whether the last seconds' records find a value that nothing wrote, a query read every key that each log had ever given.

| Option | Result |
| --- | --- |
| Leave the last seconds out | An answer would depend on the sweeper. Not tried. |
| A filter, or shorter hashes | It errs the wrong way: an unwritten key passes for written. |
| Ask [the index](an-index-of-long-logs.md) | Those records find about a thousand keys a log, and its thousand parts have 40 KB each. Not built. |
| Store the prelude at every visit | That would about halve the keys, and leave a query reading the lists. Not built. |
| Lists in parts of 128 keys, which a node sends in batches | Chosen. About 1 MB a log, whatever the room's size. It costs 17,000 marks for a log of 2.2 million keys. |
| Don't ask, where the answer can't depend on it | Chosen too. |

A split has healed if either its lineages' descent or their states show it. The healer tried descent first, and past one drift from the empty state that proves how every log began. There it tries the states first. A skip, a cold drift and an `agree` still need the keys, and ask all the logs side by side.

A list that is stored whole can still be read, and the sweeper parts it when it next stores that prelude.

## What each gained

A plain `bisect` of a live `bench room` of 12 million events, on three local nodes. The machine ran five times as many tasks as it has cores, so waits say nothing. A wave is a run of calls that overlap, from a build that logged each. The rows weren't run alternately, since the first build can't read the parts.

| | MB | Waves |
| --- | --- | --- |
| Before, three runs | 27 | Not counted |
| Parts, one run | 11, of which 3 are keys | Over 50 |
| States first, and the index's own record read with no search around it, five runs | 2.6 to 4.4 | 11 and 12 |

One recent page went from 58 waves to 29, at about 6 MB. Its search had worked out a checkpoint for the far end of each stride, of which it needs only the time, and had taken the logs in turn.

These weren't measured alone: a cold key is sought in all the index's lists at once; a search for it past the index stops where the index begins, and is shared among the logs; and an event with no known place is first sought by its share of its origin's events.

Over 40 random ranges, asked of two builds in turn, all that followed the parts took the median from 7.5 MB to 3.4, and the most from 13.8 to 7.4.

## What is left

- Of 40 random ranges the median took 20 waves, and the worst 49. A range that needs a fresh head reads its places again, and a refusal in a live room is worked out twice.
- A key that was used after the range, and long unused before, costs a row of 44 KB for each 4 million records.
- [Bounds inside a partition](live-long-rooms.md) are as they were: up to 346,000 replays in 80 ranges.
