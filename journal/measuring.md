# A load generator that doesn't measure itself

The benchmark has to offer 1.25 million realistic records a second in 60,000 rooms, time their acknowledgements, and prove afterwards that all were saved. Figures are from a shared 32-core AMD EPYC virtual machine, one run each.

## The generator's cost

Measured against a target that saves at once and keeps nothing, at 1.25 million records a second.

| Generator | CPU-s per million | Memory | Its own wait, p99 |
| --- | --- | --- | --- |
| Step every room record by record, from a heap (commit 8744c25) | 6.4 | 2.5 GB | 202 ms |
| Simulate 128 records ahead by time, into growing buffers; a timing wheel | 4.0 | 8.0 GB | 43 ms |
| Simulate 8 KB ahead, into fixed buffers | 4.2 | 3.4 GB | 21 ms |
| The same, and touch a tick's rooms before sending (chosen) | 3.5 | 3.5 GB | 21 ms |

The first profile was flat: map look-ups, struct fields and heap comparisons, each a cache miss, because every record belongs to another room than the last. Running a room ahead while it is hot removes most of those. Touching all of a tick's rooms in one pass lets the remaining misses overlap. About 2 of the 3.5 seconds were then the simulation itself, which [has since been made lean](recorder-cost.md#the-generator).

Two cheaper designs were rejected unbuilt, because they would flatter us. Playing one simulated room under many names lets a compressor see repeats that real traffic lacks. Applying each event once and giving the result to every replica removes the concurrency that the block codec and the sweeper pay for.

Since the generator isn't free, a run says what part it played. The first flat-out run of the peer saved 1.45 million records a second with acknowledgements in 89 ms: no queue had formed, so that was the generator's limit and not the peer's. Flat-out runs now print how long the generator was held back, and paced runs print its share of the waits.

## Timing acknowledgements

A callback for each acknowledgement would add a map look-up to nearly every record. Instead about 5,000 records a second are sampled at random strides, and polled every millisecond. A wait starts when the schedule wanted the record sent. Timing from the actual send would hide an overload: in one run the waits were 5.7 s at the median, of which 5.5 s passed before a recorder had taken the record.

A window's figures wait until everything sent in it is saved, so a stall at its end isn't lost.

## Bytes stored

The first runs reported 90 to 107 bytes a record. Most of that was the write-ahead log, a constant of some hundred megabytes a node. A temporary cluster is now stopped before its folders are measured.

## Questions with one right answer

The first 100 checked verdicts had five misses, and three were the benchmark's fault.

- Twice, a planted `content` fault was a write that lost to a concurrent one on both replicas. The debugger may report that or not. Such faults, and skipped events on shared keys, are now planted on adds, which always count.
- Once, `--since` fell between a duplicate's original and its repeat. Bounds now avoid such places, and the gap between an `order` split's two events. A bound is given as a time only where no split begins or heals nearby, since a time stands for another cut on each replica.

The other two were a second `drift` on a key that already differed, which the debugger then passed over. Those questions stayed, and the debugger was fixed.

Edge cases of bounds belong to the tests against the oracle. The benchmark's job is to catch a fast wrong answer.
