# Which questions does the benchmark ask?

`bench verdicts` asked only `bisect` with bounds, of a room of plain events, and its median was under 100 ms. A script that timed the other commands on 20 million events found 36 s for `diff --quick`, and over 45 s for two hashes that are only behind. That script checked no answer against a truth. A prototype of a faster pass also lost all its gain on 2% of batches, which the room didn't have.

## Where the answers come from

| Option | |
| --- | --- |
| Read hashes and values back with `cat`, as the script did | The debugger would check itself, and the reading warms the caches. Not built. |
| Use the truth's 1,000 points a log | At 400 million events they lie 9.5 minutes apart, and a partition lasts two to five. More points would change the questions that releases are compared on. Not built. |
| Landmarks, apart from the points, where the generator notes ids, hashes and a running digest | Chosen. There are about 750 a log, whatever its length. The difference of two digests checks all that `cat` prints between them. |

A page or a time stands for several cuts. It is asked only if the truth is the same at each, at what they share and at all that they hold.

## Large values, and keys that depend on the state

The simulator's truth follows damage through `kv`'s values, and a second product would need a second truth. So `documents` has a state that is a function of `kv`'s: a body on each value, and an index entry named after it. Records are rewritten on their way out. The price is that no fault hits a body or an entry, and that damage never spreads. A replica moves under its own name, since the truth doesn't follow damage to another.

## What failed

- Moves without a check and a `from`. A drift that no event had shown yet made a snapshot unknown, and `diff` rightly gave up. Moves now follow the integration guide.
- Taking "recent" from a log's end. A live room's generator overshoots its history by some thousand events, which left a small room with no recent landmark.

## What it found at once

All three are open, and the checkers still count the last two as misses. The first two are on `bench room r --with all --events 10000`.

- `bench documents diff r a b --at a:9789` says that `k1/shelf/9` differs. It is a function of `k1`, which is equal. `state` at that cut gives b two entries, which no replica ever has. The benchmark itself asks `diff` only at the logs' ends.
- `bench documents bisect r b a --since a:9790` refuses as `earlier`, for a key that both had overwritten by a:9706 and b:9749.
- With seed 0 and unchecked moves, `--since a:6259` named a real, lasting skip at a:6199, before the range. Replica b had moved at b:6225.
