# If every copy of a short record is lost, later ones go with it (open)

**Found by** the tests of short records, as the price of that design.

**How it shows.** A block rots on all three nodes before its period is merged, or in a period that stays short. Up to 1,023 sound, acknowledged records after it are then refused as `chain` too. No answer is wrong.

**Cause.** A short record leaves out the values that earlier ones gave.

**Tried.** [Spelling out each draft](../../experiments/blocks-that-stand-alone/README.md) as it becomes a block passes the test below. Both ran `BenchmarkAStoreTakesTheDay`, alternately, on four busy cores:

| | CPU a record, µs | Bytes a record |
| --- | --- | --- |
| Blocks stay short | 0.97, 0.92, 0.93 | 18.8 |
| Each is spelled out | 2.97, 2.81, 3.11 | 16.2 to 17.1 |

That is 2.5 more cores on each of three nodes at the peak, which they don't have. It also isn't a whole fix: a draft is spelled out from the blocks before it, so records that come after unnoticed rot still rest on that. [Caching values](../sending-short-records.md) would close this, and costs more. So short blocks stay. The whole day on real nodes wasn't run with the patch.

**Not tried.** Spelling drafts out only while cores are spare, which would shorten the exposure off the peak from a period to a minute.

**Test.** `TestOpenBugRecordsOutliveTheLossOfEveryCopyOfAnEarlierBlock` in `internal/capture/node`, expected to fail.
