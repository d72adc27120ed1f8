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

`bench aged --parts depth --rest 12s`: six nodes, 14 rooms, 50,400 blocks each. One run of each version, at low priority, with loads
of up to 180 on 32 cores, so only the counts compare. Cold seconds are computed from them. The second run was stopped in its drain,
before its last check of answers. The third had `--moves refill,drain --watch 3s`, and ran faster, so less background work fell into its steps.

| Seeks; cold seconds | Before | Merged | And adjoining blocks in one read | Target |
| --- | --- | --- | --- | --- |
| Stored, in all copies | 1,736 MB | 639 MB | 652 MB | |
| A quiet room's verdict, unswept | 62,961; 21 | 581; 0.19 | 252; 0.08 | 1 s |
| The same, swept | 3,340; 1.11 | 406; 0.14 | 51; 0.02 | 0.1 s |
| Sweeping the week | 973,262; 324 | 18,453; 6.4 | 3,111; 1.3 | |
| Expiring three periods | 12,925; 4.3 | 12,518; 4.2 | 1,901; 0.6 | |
| A refill, and its share of the bandwidth | 301,030; 100; 1.1% | 9,734; 3.2; 15% | 2,363; 1.1; 43% | 50%: missed |
| Adding a node | 238,841; 80; 1.3% | 5,737; 1.9; 25% | Not run | 50%: missed |
| A drain, which reads everything four times | 793,473; 270; 0.4% | | 3,733; 2.4; 20% | 50%: missed |
| The first start, until at rest | 7 CPU-s | 192 CPU-s | 175 CPU-s | |

Acknowledgements in the second run had a p99 of up to 1.3 s, against at most 191 ms in the others. That run had the busiest
machine, but merging wasn't ruled out as the cause.

`BenchmarkNewIndex` builds the index of one period of 200 rooms, in turns: 1,227, 1,425 and 1,390 CPU-ms unmerged, and 172, 121
and 110 merged. It reads 2 MB instead of 226. So it is 7 to 13 times faster from the page cache, which misses the target of 30,
and no cold disk was tried. Merging took 1.15 CPU-µs a record, with its verification.

## What went wrong

- Cutting the power at each step found a source whose deletion was durable while the index still listed it. It stayed
  as a missing file until it expired. Marking it as waste for reclaim wasn't enough, since the scrub got there first and
  called it damaged. A start now forgets it.
- By reading: the search for a checkpoint took two walks of the index, and a merge between them could hide an entry. It takes one.
- By reading: an index that goes back in time points at deleted sources. A start that misses files mends from those it doesn't know.
- By reading: a label can't show that its block has rotted, so a new index takes a period's later copies first.

## A second reading

A model that hadn't written the code read it for ways to lose, hide or bring back a record. Each of these has a test that failed first.

| Found | Rule |
| --- | --- |
| A shortened retention on a crowded disk gives a file a second, earlier name. A scan passes over its newer blocks, but labels didn't, so a new index had those expire early. | A label has its block's arrival. |
| A new index that found a file's series, and then failed to read its length, took it for an unfinished merge's and deleted it. | A file that is out of reach gets no series. |
| A merge that found no more idle time kept its unfinished file past retention. | It gives up then. |
| A merge read the index under a room's lock, so a hung disk held up that room and every chore that passed it. A node test stopped for good. | It reads first, and writes only if the room has had no edit since. |
| Older than merging, whose flushes make it likelier: an index that owed a compaction didn't open on a full disk. Pebble was told that the new table had been written (seed 900000229). Making compactions wait would deadlock, since `pebble.Open` waits for them. | A compaction is told the truth. |
| Also older: a store whose disk had failed adopted floors in memory, if its index was cached. That broke a test's premise in 2 runs of 35. | It adopts none. |

Nothing else came of holding a merge at each step for a hand-off, shedding, forgetting, an erasure, a scrub, a failed read or a
changed retention. Of 1,000 merging schedules with 3,459 kills, one ran out of real time at a load of 300, while still making progress.

`RETENTION=2h tools/faultcheck/namespaces.sh` on three shared cores lost nothing and got no wrong answer. At 20,000 records a second
it failed with 178 late acknowledgements, since its own generator was starved, and the program without merging failed with 148.
At 5,000 it passed.

## Where the moves stand

A later run of the same command had a load during the merge too, and reached its last check of answers. Merging 80 million
copies took 168 CPU-s. Acknowledgements had a p99 of 92 ms and at most 436, against 83 and 89 when calm.

| | Seeks | MB read | MB copied | By the sum of the disks' time | By the busiest disk's |
| --- | --- | --- | --- | --- | --- |
| A refill | 3,630 | 262 | 97 | 30% | 81% |
| Adding a node | 2,189 | 215 | 95 | 42% | 107% |
| A drain | 5,360 | 732 | 97 | 12% | 38% |

Nothing was made faster, and the target stays missed: the last column is a new way to count. The shares vary with the scrub, which
reads all of so small a node each minute. Ten seconds of the load alone read 520 MB. Two limits are real:

- A drain can't pass 25% by the sum, since three homes read what they hold before a copy goes. That guards against rot, and stays.
- Repair copies a room at a time, which is a seek for each room and period. Half the bandwidth takes 33 KB a seek, which the
  quietest rooms lack. Sorting files by partition and copying a period at a time would end that. It wasn't built.

## What it costs

A merged block counts as having arrived with its last record. That is the same period, so expiry is unchanged, but after
the retention is shortened a record can stay for up to one old period more. One bad sector spoils a larger block. A refilled
node merges what it has copied once more, to get labels.

## The last run

These are from one run of `splitpoint bench aged --parts depth --rest 12s --watch 10s`: a week of 14 rooms, on six nodes that shared three cores. Times and shares are [worked out from counts](../docs/benchmarks.md#an-aged-cluster).

| | Measured | Target |
| --- | --- | --- |
| Bytes a copy of a small record: unmerged; merged | 21; 8 | |
| A quiet room's verdict from a cold disk: swept; unswept | 20 ms; 130 ms | 100 ms; 1 s |
| A refill, a new node and a drain: bytes copied, as a share of what the disks could read in their busy time | 30%, 42%, 12% | 50%: missed |
| Acknowledgements' p99: calm; merging; during those moves | 83 ms; 92 ms; 88 to 142 ms | Unharmed |
