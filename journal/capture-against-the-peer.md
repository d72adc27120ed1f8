# Capture against NATS JetStream

The aim was twice the peer's throughput at half its CPU. We reach a fifth of its throughput at thirteen times its CPU, and store under a third of its bytes. [docs/performance.md](../docs/performance.md) has the final figures; this is how they came about. All runs are `bench/pinned.sh` on an otherwise idle 32-core EPYC virtual machine.

## Are the records fair?

Blocks of a busy room take 5 to 8 bytes a record, which looked too good. A payload is JSON whose text is drawn from about 200 English words, with one word in five a random number or random letters. That is a smaller vocabulary than real prose has, so real text will pack worse.

But most of the gain is not the text's. A record's value repeats its payload, its prior value repeats an earlier record, and every replica has the same event. A block stores that once. The peer gets the same records from the same generator, packs them with the same zstd, and needs 91 bytes, because each pack holds one replica's records of some 200 unrelated logs. Our own packs take 90 to 104.

## Following the bottleneck

| Commit | Flat out, no sweeper, records/s | Node CPU-s per million | What had changed |
| --- | --- | --- | --- |
| b2e55a6 | 352,000 | 24.3 | |
| 78d8512 | 419,000 | 25.1 | Senders stop replanning; the machine's memory is touched first |
| aa47d02 | 548,000 and 545,000 | 19.1 and 19.0 | Repair rests longer; drafts' buffers are pooled |
| The same, with huge pages | 575,000 and 643,000 | 17.8 and 16.3 | Not kept |
| 689f63e, with a sweeper | 335,000 to 418,000 | 25.8 to 31.8 | |

The runs differ in their warm-up and in how busy the host was, and only the huge pages were compared alternately.

1. **The senders made an overload worse.** Each waiting shipment walked all its runs twenty times a second: 16% of their CPU. It now does so only if a node has stalled or turned a pack away.
2. **Repair compared rooms that were fine.** At 60,000 rooms its rest hit the 15 s limit, and comparing took about a fifth of a node. The rest now follows the number of rooms, up to a minute. The price is that a missed third copy can take that long to appear.
3. **Huge pages help on a quiet machine**, though a loaded one had hidden it ([node-storage.md](node-storage.md)). Go can only be made to ask by advising a 2 GB allocation, which it may then zero. That is too fragile for a tenth, so the sizing page recommends the kernel's setting.
4. **What is left is flat**: expanding and checking packs 14%, sorting them into rooms 11%, encoding blocks 11%, system calls 10%, the collector 8%, compacting the index 4%.

## Why the target was out of reach

Half the peer's CPU is a third of a microsecond for each copy of a record. The peer writes a pack without opening it. Expanding the pack alone costs us about 0.7 µs, before any chain is checked or any record is sorted by room. We chose reading one room in milliseconds, and a third of the disk, and every node pays for that on every record.

I had expected the store's own benchmark, 2.3 to 2.9 µs a record, to carry over. It used small payloads and had no network, repair or sweeper. A whole node takes 6 µs, and 9 with a sweeper reading.

## What ten minutes showed

Short runs hide expiry. With a retention of five minutes the rate fell from about 200,000 records a second to 78,000 when it began, and expiry and the index's compactions took about a third of a node. At a week's retention expiry runs 2,000 times less often, but no long run has measured that case. The node's memory also crept from 1.7 to 2.4 GB, and the senders' process reached 49 GB. That was [a leak in the recorder](recorder-cost.md).

## What to try next

- **Regroup once, not three times.** One home would build a room's blocks and the others copy them, keeping only the log meanwhile. That could save up to two thirds of the sorting and encoding.
- **Sweep on the way in.** The sweeper's reads of fresh records raise a node's cost by about half.
- **Larger blocks for quiet rooms.** They average under 2 KB, which sets the size of the index, the cost of expiry and the speed of a refill.
