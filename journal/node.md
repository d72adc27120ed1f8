# Lines with no position, and the Node package

A restarted pod couldn't learn its log's position, so its second run conflicted with its first and was lost. Wiring up ShareDB by hand took 78 dense lines, at some 360 µs an event.
The options below were weighed by reasoning. Only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which lines are saved? | The acknowledgement gives the input's line, which the spool already keeps with each record. | The position means nothing to the writer, and may move. A count for each run is ambiguous when one input ends and reopens a log. |
| How is a snapshot named? | `record` prints the run and number of a check that asks. Node waits a second for it, and otherwise keeps only the cut. | The writer counts for itself: a gap that `record` inserts would point `from` at another record. |
| How is a complete input checked first? | Lines with no position wait in a temporary file until the others are saved, since those can still conflict. | Reading twice needs a file that can seek. Memory isn't bounded. |
| What if `record` dies? | It is started again, and each open log gets a gap. | Sending unacknowledged lines again: its spool may hold them too, and a repeat would be a false `duplicate`. |
| How does Node check a state? | It lists it. | A hash needs XXH3 and the canonical form written a second time. |

## Cost

CPU time in `npm run bench`, on a busy machine, with both rates running at once. The 360 µs came from another workload, so this is no before and after.

| Events a second | Server | `record` |
| --- | --- | --- |
| 1,000 | 71, 51, 83 µs | 164, 168, 168 µs |
| 10,000 | 14, 12 µs | 28, 27 µs |

A third run at 10,000 failed: the benchmark named its rooms by the millisecond, and two of its copies forked a log. The names are random since.
`record` took 0.17 of a core at the low rate and 0.27 at the high one, so most of its cost isn't by the event. It hasn't been profiled.
