# A recorder's cost with large values

A record cost its host 14 µs, and 50 more with values of 0.2 to 5 KB. The aim was a third of each, with every byte and hash as it was. **Both are missed.**
All figures are from a core or so of a machine with a load average of 110 to 175 on 32 cores, where one binary varied by a third. Only the counts are firm.

## The profile

An earlier profile had put 44% on making JSON canonical. In `bench load --payloads json` I found 9% of the process there, with zstd at 19%, the spool's mirror at 7% and the append at 7%.
With the generator's records zstd was 24%, the append 12%, the pump's round 11% and the mirror 9%. Those records are given canonical, so nothing here helps them.

## What was tried

`go test ./recorder -bench LargeValues -cpu 1`, three runs, the versions in turn. Each row adds to the one above.

| | µs a record | The same, names unsorted | Bytes allocated | Bytes sent |
| --- | --- | --- | --- | --- |
| As it was | 34, 42, 36 | 45, 42, 37 | 5,840 | 458 |
| An object of over six members borrows its list | 42, 34, 33 | 38, 41, 34 | 1,890 | 458 |
| Of `after`, only the innermost value that differs from `before` is parsed | 29, 34, 36 | 36, 37, 30 | 1,890 | 458 |
| Records of 4 to 16 KB lie in a batch's chunks | 28, 27, 36 | 34, 28, 39 | 890 | 458 |
| Not kept: S2 for all packs (`zstdFromBytes = 1 << 30`) | 21, 17, 25 | 21, 18, 25 | 950 | 570 |

Each kept step's time is within the noise. Together they took `bench load --payloads json --rate 1250000 --scale 0.0025`, with real nodes and all read back, from 80, 79 and 82 µs to 68, 71 and 62.
Three more runs of the new one, minutes later, took 72, 79 and 78. At that scale the load's own player is much of it.
Making JSON canonical is 6% of the small benchmark now, and zstd about 44%. A chunk may now be half empty, where it was a quarter.

S2 is the largest gain left. But in that load it saved only 3, 9 and 10 µs, and nothing clear on the generator's records, while the nodes wrote 29% and a fifth more.
It changes the packs and moves a cost to three disks, so it needs a run at the peak first.

The edit is found by comparing bytes, and followed through the sorting of names, so it works for any spelling. Two changes far apart in a value gain nothing, and a member added to a large object has that parsed again.

Not built: remembering each log's last values, to spare parsing `before`. That parse is 4%, and the values would take 18 KB a log and be out of the cache when needed.
Remembering only their hashes would trust a hash with the bytes, and do nothing for unsorted values.

## `record`

Its profile is flat: parsing 43%, the append 11%, S2 11%, the chain 10%, reading the spool back 8%. Both sides of a change were read a second time to find their keys, which an event of one key is now spared.
`BenchmarkParse` went from 1,218, 1,236 and 1,263 ns to 1,035, 1,146 and 1,124 (medians of 400 stretches).
For 750,000 lines against nodes that keep nothing, the old program took 5.8, 3.9 and 3.6 CPU-s and the new 3.6, 3.8 and 3.6. That is 205,000 lines a second against an aim of 500,000, and no clear gain.

## What a third would take

With large values SHA-256 is 6% and must stay. The rest goes by bytes: a record is copied about ten times and compressed once, with nearly the same value in it twice.
So `after` would have to be an edit of `before` in the spool and in the pack, which changes both formats.

With small records it is cache misses and the mirror. In `BenchmarkQuietLogs` the mirror's writes are 21%, and storing numbers in a queue's two heads 13%.
A quiet log with automatic positions changes both heads at each append and again at each acknowledgement. Doing that less often changes what a power cut leaves, so I left it.
