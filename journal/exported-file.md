# The exported file

**Problem.** The largest room must be exported and judged in five minutes and 1 GB of memory, and a file with any
flipped byte, or any end cut off, must give no verdict and name what it lost.

**Copy blocks.** At about 190 ns to decode a record and 250 to encode it, 1.2 billion would take nine CPU-minutes. So
the source hands over whole blocks. It has no call that lists them, because on a cluster each node cuts its own. The
copier instead keeps the set of positions that it still wants: a block that is wholly wanted is copied, one that isn't
wanted is dropped, and one on an edge is cut down and encoded again. Each record then lies in the file once, so the
index is a sorted list, and a file holds no more of a document than its plan. A plan now reaches [past the range](ranges.md).

**The plan goes in front.** With only a manifest at the end, a shortened file can say that it is broken but not what
it lacks. Frames carry their own offset in their checksum, so a scan finds the surviving blocks with no index, and the
loss is the plan less those. The tests flip every byte and cut at every length of a small file, and compare the ranges.

**Damage that the query doesn't read.** Three ways were weighed:

| Way | Fault |
| --- | --- |
| Verify only what is read | The verdict would be right, but a damaged file is promised a refusal. |
| Verify all, on every query | 25 GB from a 220 MB/s disk is two minutes a query. |
| Verify all once, and note the file's inode, size and times | Misses rot on the medium in parts that aren't read. |

Files under 256 MiB take the second and larger ones the third. The trap in the third is git's: a write in the same
clock tick as the note leaves the times unchanged. So a file is noted only if its last write is two seconds old, and
`export` dates its own file back by four, which lets it be noted at once and makes any later write show.

**Measured** with `go test ./internal/archive -bench File`, file to file, on six cores of a shared machine whose disk
took 2.3 GB/s from `dd conv=fsync` at that moment. No 25 GB file was written; the second row has its number of blocks.

| File | Export | Full check, cached | Open | Peak memory |
| --- | --- | --- | --- | --- |
| 1.5 GB in 11,000 blocks (`-blocks 11000`) | 1.3 GB/s | 41 ms | 0.2 ms | 62 MB |
| 0.75 GB in 200,000 blocks (`-blocks 200000 -payload 8`) | 80,000 blocks/s | 157 ms | 3.6 ms | 212 MB |

From a three-node cluster on that machine, a simulated room of 12 million records (89 MB) took 0.3–0.5 s, and no longer
with one node paused. The verdict on the file then took 47 ms.

The writer's memory grows with the number of blocks, since it sorts the index at the end. The reader's barely does.
