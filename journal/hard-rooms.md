# Hard rooms

## The problem

Three rooms cost far more than their records: one in a rollout that splits it on purpose, one with a long partition, and
`bench room --with all`. Profiles put the last two in decoding, and didn't say for whom. A throwaway trace of each read of the
cache, with its caller, did.

## What each change gains by itself

On four cores of a busy machine, unswept, from exports. Times moved by half between runs, so trust the counts.
The partition's figures are single runs, and the other room's are of two or three.

**A partition's records are gathered.** When it heals, hundreds of keys are thinned, and each one's records lie all along it. Each key
decoded the partition up to three times. `--shape long-partition`, a million events, whose blocks take 34 MB:

| | MB read | CPU-s | Seconds |
| --- | --- | --- | --- |
| Before | 1,014 | 105 | 61 |
| One reading for many keys | 512 | 64 | 32 |
| And long lists of replays by position, not lane by lane | 419 | 57 | 27 |

**`--with all`, 100,000 events,** whose records take 1.1 GB once decoded:

| | GB decoded | CPU-s | Seconds | GB of memory |
| --- | --- | --- | --- | --- |
| Before | 14.3 | 28 | 15 to 22 | 2.1 |
| A drift's state goes on from the last one of its lineage | 13.3 | Not measured | | |
| And a heavy block is decoded once while anyone holds it | Not traced | 13 to 14 | 6 to 11 | 1.7 |
| Not taken: the first of those, with a cache of 2 GB | | 11.6 | 5.0 | 2.4 |

The first gains little here, but without it the cost is the room's length times its drifts. The second gains partly because a block
that the cache has dropped is often still in memory. So a room many times larger will gain less, and none was run.

**`--with all`, 300,000 events,** one run each. A trace of the cache's reads showed the room read seven times over.

| Change | Millions of records read for it, before and after |
| --- | --- |
| A life's index of uses keeps up with the pass, paid for by the whole forest's searches. It read each life ahead, apart from the others. | 1.57; under 0.03 |
| The search for a skipped key's first use passes over blocks that don't name it | 0.81; 0.04 |
| A survey's misses are counted across lives, so it pauses though each is short | 0.79; 0.40 |
| A shared block is known by its header and checksum | None; its SHA-256 took 2.6 CPU-s |

Together they take it from 54 CPU-s to 41, and from 5.8 GB read to 2.9.

## Tried, and not kept

**[To end a moved replica's lane at once](../experiments/moved-lanes).** A closed lane holds back every match until 1,024 steps wait, and each listing of a split room judges
them all again. In `overdue`, it was ended as soon as a copy had begun near its end, all others were past it and no lane was blind. A listed room
was opened for that once 64 steps waited.
These are replays for each event of `sweep`'s test rollout, with a replica replaced every 400 events and two visits every 20:

| Reducer | Before: first, second, third replica | After |
| --- | --- | --- |
| Each build's | 4.4, 4.4, 5.2 | 2.2, 3.2, 2.7 |
| One | 5.5, 7.4, 9.7 | 3.6, 4.4, 3.8 |

The campaign found no wrong answer from it in 469 new rooms. But `sameanswers` showed other listings in 15 tests. Of the ten that it printed, two had
a healthy room no longer `Clear` after a move, and the others differed in visits that ask for another. That wasn't traced. To apply the rule only
in rooms that list an expected split gained nothing, which wasn't traced either.

## Wrong guesses

- **That the rollout's room would know of its split.** The first rule applied only if two lanes had an incident, and changed nothing. The
  split lay among the waiting steps, where only listings found it.
- **That backward searches were the cost of `--with all`.** With their index they were a seventh of the decoding. States for drifts were
  two fifths, and the cuts at the ends of lives a fifth.

## What is left

- **An expected split** costs what it did. In the test rollout, ending a copy of the pass for each listing takes three fifths of a visit.
  Without that, the reducer takes 38%, reading records again 16%, and encoding marks 14%.
  Only a stream that compares values apart from the expected path would spare the visits.
- **The partition** is still decoded about seven times. Each round of its healing matches some keys, whose records lie all along it.
  The collector takes three tenths of the CPU, for the steps that wait, and numbering them anew in each round a tenth.
- **`--with all`** takes 45 µs a record in the longer room, against a target of 10, and up to 2.6 GB. Decoding is a third of that, the judge
  a fifth and the collector a sixth. Two fifths of its reads are for the states behind drifts that checks show. Its heap is nearly all blocks' values.
- **[A bound inside a partition](bugs/until-inside-a-partition-replays-it-all.md)** still takes seconds.
- **Events of 30,000 keys** (`bench limits wide`) take 7.7 s with a fault: a third in the reducer, mostly for the two seconds of
  repeating the culprit, a fifth in the judge and a sixth in decoding. Nothing was changed. `bench limits crowd`, 1,500 replicas, takes 0.4 s.
