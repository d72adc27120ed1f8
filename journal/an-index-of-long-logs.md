# An index of long logs

On a swept room of 20 million events, cfadaba took over 45 s for two hashes that end in `behind`, 40 s for a hash that is nowhere, 30 s for `diff` and 13 s for `state --key`. Each read whole logs. The rules on [a log's start](proving-a-start.md) then made an ordinary split slow too.

All new figures are from `bench room` on three local nodes, on a machine that ran several times as many tasks as it has cores. Each is a single run, or the median of five below 0.7 s. Trust the bytes and the CPU time, not the waits.

## A start is proved once

Healing asked whether a log began empty for each sighting of each split, and each time sought every cold drift's event from the start of every log.

| | Before | Once for each query |
| --- | --- | --- |
| A plain split, 2 million events | 10.7 CPU-s, 317 MB | 0.57 CPU-s, 5.9 MB |
| The first visit to a live room of about 115,000 | 5.5 CPU-s | 2.4 CPU-s |

Three smaller changes weren't timed alone: that search begins at the finder's own position, lists of keys are stored as bytes, and a prelude is stored at the end of a log that has stopped. A live log with no check and no opening restore still costs such a query its keys, at 8 bytes each.

## The index

| Option | Result |
| --- | --- |
| Scan segments on all cores | A prototype took a mid-room hash from 8.8 s to 2.1 at 20 million. It still grows with the history, and left "nowhere" as it was. |
| Skip the search past drifts unless one of the pass's drifts fits | A prototype took `behind` to 0.2 s. The pass needn't see a drift that every replica had, so that changed an answer. |
| A Bloom filter for each segment | Not built. At two bytes a term it would pass about one segment in 1,000, and sorted fingerprints one in 20,000. |
| Find drifts by a sketch, or refute a place by one witness key | Not built. What a log leaves uncancelled is its whole state, and a drift past the sweeper's end may be in any key. |
| Sorted fingerprints of hashes and keys, and each key's last value | Chosen: package `lookup`. |

A search reads one row for each four million records of a log, and up to 30 more. The last values give the drifts that a log's own records show, whatever the other logs do.

The index only rules records out. The old searches read what is left, and run whole wherever the index can't prove them needless. `diff` reads the keys that the sweeper saw differ, and those that drifted, and stops if they account for the two hashes. One output can change: past a drift, `diff --quick` may list all the differences where it stopped at some.

| CPU-s of one query | 2 million events, before | With the index | 8 million, another seed |
| --- | --- | --- | --- |
| `behind` | 20.3 | 1.15 | 0.74 |
| A hash that is nowhere | 33.2 | 0.39 | 0.32 |
| A mid-room page | 7.3 | 1.07 | 0.78 |
| `diff`; with `--quick` | 14.5; 13.2 | 1.08; 0.94 | 1.01; 0.85 |
| `diff --key`, cold | 9.1 | 0.33 | 0.23 |
| `state --key`, absent | 5.8 | 0.12 | 0.18 |

At 2 million the outputs were equal. `behind` reads 30 MB there and 60 MB at 8 million, as the state grows. "Nowhere" also waits out the second that a new replica gets. A verdict asks the index for a cold key's last use too, which by itself took a page from 99 MB to 23.

A first version gave up on any nearer place, also on one that only shares its time with the place that was found. One `behind` of six then ran past 40 s.

**It costs the sweeper.** Indexing those 6 million records took about 22 CPU-s, against 40 for the rest of the sweep, and stores 30 MB. For 24 million it took about 63 against 173, and stores 96 MB. Two fifths of a profile is decoding and numbering the records a second time. Taking them from the pass's own reads would save that, and isn't built.

## Probes

[Probing only where two replicas have about the same events](../experiments/calm-probes/README.md) took `--quick` from 20,844 replays to 3,118 at 2 million events, and from 7,727 to 7,790 at 8 million. It misses the goal of 2,000, and other probes can lead to another lasting split. So it is left out.

[Live long rooms](live-long-rooms.md) has what came next, and what still takes a scan.
