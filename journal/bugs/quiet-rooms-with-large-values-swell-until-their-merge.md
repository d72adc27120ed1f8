# Quiet rooms with large values take far more disk until their merge (open)

**Found by** a model tester of [blocks that stand alone](../blocks-that-stand-alone.md).

**How it shows.** 300 rooms each get a small edit of a 40 KB value every 20 s. Their fresh blocks grow by 6.5 MB a minute on an idle node, against 61 KB on a loaded one. That ends at the period's merge, or where a quarter of the disk is left. By reading, the inflow that `status` and `admin set --retention` go by counts those bytes too.

**Cause.** A node with cores to spare spells each minute's block out, which then has its own copy of each value that it touches.

**Why it is open.** That copy is what keeps [the loss of one block from taking later ones](a-lost-short-record-takes-later-ones.md). Leaving a block short where spelling it would cost many times its size gives that up for just these rooms, whose 1,023 later records span hours. A block that stands alone can't be smaller than the values that it shows. Disk that is given back is the lesser harm.

**Test.** `TestOpenBugSmallEditsOfALargeValueTakeLittleDiskBeforeTheirMerge` in `internal/capture/store`, expected to fail.
