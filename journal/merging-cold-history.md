# Merging cold history

## The problem

A node writes blocks as they come, so a quiet room's week is 50,400 small blocks, each a seek. `bench aged` put its
verdict at 21 s of a cold disk, and a refill at 1% of the disk's bandwidth. Writing full blocks directly, before there
was any merge, had given 10 bytes a record against 17, an index of a fortieth, and 140 seeks for that week.

## The design

Once a period has ended, a node writes it again in order of room, in blocks of up to 2,048 positions, with a label for
each block at the file's end. `store/merge.go` has the order of writes. Only entries change, so repair and sweepers see nothing.

| Choice | Instead of | Why. The alternatives were reasoned, not built. |
| --- | --- | --- |
| A merged file is a block file | A file for each partition | Expiry, scrubbing and reclaim stay as they are. A week is about 10,000 files and not 262,000. But a hand-off rewrites files instead of deleting them. |
| A frame for each label, with the room's name where a block has it | One footer | An erasure must blank the name too, and would spoil a shared checksum. |
| Whole entries are joined | Cutting at windows | A reader that a merge overtakes finds its entry in one new block. |
| 512 MB of new files at a time, then one merge of the sorted ones | One pass by the index | A busy period has 12 million blocks, which is 69 of its 79 minutes at 3,000 IOPS. The price is a second rewrite, and page cache for those 512 MB. |
| Entries are replaced only if unchanged | A lock against expiry and reclaim | A pass of expiry may never pause. Only erasures wait for a merge. |
| A damaged source is left alone | Merging around the damage | The file may be put right. |

## What it gains

`bench aged --parts depth --rest 12s`: six nodes, 14 rooms, 50,400 blocks each. One run of each version, at low priority, and
the second on a far busier machine (load 120 to 180 on 32 cores). Only the counts compare. Cold seconds are computed from them.

| | Before: seeks; cold s | Merged | Target |
| --- | --- | --- | --- |
| Stored, in all copies | 1,736 MB | 639 MB | |
| A quiet room's verdict, unswept | 62,961; 21 | 581; 0.19 | 1 s |
| The same, swept | 3,340; 1.11 | 406; 0.14 | 0.1 s: missed |
| Sweeping the week | 973,262; 324 | 18,453; 6.4 | |
| Expiring three periods | 12,925; 4.3 | 12,518; 4.2 | |
| A refill | 301,030; 100, at 1.1% of the bandwidth | 9,734; 3.2, at 15% | 50%: missed |
| The first start, until at rest | 7 CPU-s | 192 CPU-s | |

That run came before adjoining blocks were read at one go.

## What went wrong

- Cutting the power at each step found a source whose deletion was durable while the index still listed it. It stayed
  as a missing file until it expired. Marking it as waste for reclaim wasn't enough, since the scrub got there first and
  called it damaged. A start now forgets it.
- By reading: the search for a checkpoint took two walks of the index, and a merge between them could hide an entry. It takes one.
- By reading: an index that goes back in time points at deleted sources. A start that misses files mends from those it doesn't know.
- By reading: a label can't show that its block has rotted, so a new index takes a period's later copies first.

## What it costs

A merged block counts as having arrived with its last record. That is the same period, so expiry is unchanged, but after
the retention is shortened a record can stay for up to one old period more. One bad sector spoils a larger block. A refilled
node merges what it has copied once more, to get labels.
