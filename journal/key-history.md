# One key's history

Following a key took a `cat` and a `jq` for each replica, lined up by eye. `history` has to line logs up in bounded memory, and mark a first difference although healthy replicas differ whenever events are in flight.

## Lining up

| Option | Result |
| --- | --- |
| A row for each event, from a table of all of them | Not built. Its memory grows with the history, and it hides each log's order. |
| Merging by time alone | Not built. A wrong clock shifts a whole column. |
| Reading each log up to 4,096 of the key's records ahead, 64 MB in all | Chosen. The oldest head goes first, unless another log has that event further on, or the cuts show that it has yet to get there. |

## The mark

Each replica has a sum of its starting value and its events on the key. Equal sums with unequal values are a difference. Replicas that are equal in a row take one sum, which joins logs that began apart.

The measure was generated rooms with at most one fault, where `bisect` names a witnessed split and none of its keys has a mark:
`go test ./internal/cli -run TestHistoryMarks -bounded-rooms N`. The default 60 rooms pass. A larger N fails on the misses below.

| Version | Rooms | Unmarked |
| --- | --- | --- |
| The first | 300 | 41 |
| No joining while a log has yet to apply an event that was shown; a skip needs no earlier value | 500 | 13 |
| Payloads compared; a log that has just begun joins before its first event. A drift that only a hash shows counts as shown if its check is flagged. | 1,500 | 9 |

The wrong guess was that equal values mean the same events. An overwrite makes two replicas equal halfway through an order split, and joining them there hid 26 of those 41. A planted fault on a running cluster showed that, after the scripted tests had passed.

The nine that are left are seeds 630, 777, 888, 1217 and 1493 (drifts), 605, 711 and 1040 (orders) and 533 (a skip). The drifts seem to precede the key's first record in a log or after a restore, and two of the orders span a restore that gives only a hash. 533 and 605 span a restore too. Following lineages is `bisect`'s work, so `history` never says that replicas agree. None of 1,500 healthy rooms got a mark, with random bounds and withheld records too.

A comparison with `cat` found that one log in which a bound couldn't be placed hid all the others. Its missing range is named, and the rest are printed.

## Cost

Three replicas from `sim --origins 300`. Single runs of the first version, on two cores that the three nodes shared, on a busy machine.

| Events | Key | Lines | Cluster | Export |
| --- | --- | --- | --- | --- |
| 100,000 | The busiest | 31,124 | 1.1 s, 227 MB | 1.2 s, 217 MB |
| 1,000,000 | The busiest | 310,391 | 7.9 s, 273 MB | 9.0 s, 277 MB |
| 1,000,000 | A cold one | 102 | 5.3 s, 217 MB | 4.0 s, 219 MB |

`cat` of one of the large room's logs took 3.0 s and 194 MB. A cold key costs a scan of every log. Skipping blocks that don't name it, as `BackwardFor` does, is untried.
