# Starting on a failing disk, and reading while retention moves

The tests are `disk_test.go` and `expiry_test.go` in `internal/capture/node`. Each fails on the released code.

## A sector that can't be read

A flipped bit was mended, but the same sector reported honestly as EIO kept the node from starting: every file had its own path for bad bytes, and none for a bad read.
Rather than add a second path to each, `disk.Salvage` reads again sector by sector and gives zeros for what fails, which the checksums then call damage. The test spoils the first byte, the last byte and the opening of every file in turn.

Two places needed more:

- Zeros at the end of the write-ahead log look like a torn commit, which was never acknowledged. An unreadable end may well have been, so it counts as lost and the node catches up.
  The sector may be readable again at the next start, and its commits' numbers have been used again by then. So a file's commits now end where the next file's begin.
- For the index only *reads* count as rot. The first idea was to class every EIO so, which would have turned one failed write into the loss of all the node's claims.

## A disk with no byte free

| Option | Why not, or why |
| --- | --- |
| A ballast file, deleted when a start fails | Whatever filled the disk takes that space too, and the next start fails. It also costs every node, on every laptop, the size of the largest recovery. |
| Open the index read-only | Recovery writes to it. |
| **Open as a store that has already failed** | A failed store served reads before, from memory tables that it never flushed. So recovery only has to go on past its first ENOSPC. |

These were weighed on paper. Such a node at first couldn't expire anything, since a floor must be durable before its file goes; [now it can](bugs/node-fills-its-own-disk-and-never-expires-again.md).
A node stops taking packs with 1 GiB free, so what has filled the disk is someone else's. Once some space is back the node opens its store again by itself.

## A read that expiry overtakes

A read that found its block gone said `unavailable` if its last poll had come just before the pass, and a checkpoint from before the new floor came back as "none", which also means the log's start.
Now both say `expired`: a failed read is judged only by a poll that is taken after it.
Keeping files for a while past the floor would hide most overlaps, but not those of a long query, so its caller needs the retry anyway.

## A floor that a rebuilt index forgot

A floor lies in the file *after* those that were deleted. So a node that builds its index again finds a few records from before the floor, and it adopted a peer's floor only if it held none.
The rule was meant to keep a peer's wrong clock from expiring records. It now says what was meant: a node that holds *all* up to the peer's floor goes by its own clock, and any other adopts it.
The first test passed on the old code, since its quiet log's files ended exactly at floors. It takes a log whose blocks are shorter than a period.
