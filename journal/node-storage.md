# A node's storage: own blocks, or Pebble for everything

Staging, the chain and the index have changed since: see [What a node spends on a record](ingest-cost.md).

## The problem

At today's peak a node takes 1.25M records a second, in 4,000 packs that each hold a record or two of some 200 logs. It
must read them back by room, keep them in 20 bytes each, and do it on a disk that writes 220 MB/s. A record is about 150
bytes raw with 48-byte payloads, and over twice that with the default 20-200.

All figures come from `experiments/storage`, which replays packs made ahead of time into one store with no network:
30 s of 60,000 rooms, four replicas, 400 senders flushing every 100 ms, `GOMAXPROCS=4`, files on tmpfs. The 32-core EPYC
machine was shared, at a load average of 25 to 100, and the same build's CPU varied by a third. Only figures taken
side by side are compared.

## Both, at the same time and flat out

The LSM (`experiments/storage/lsm.go`) got every advantage: no summary of what it holds, no check that runs link, keys
that put an event's copies next to each other, 64 KB zstd blocks, and its owed compactions left undone.

| | Own blocks, Pebble as index | Pebble for everything |
| --- | --- | --- |
| Records a second | 0.95M | 0.43M |
| CPU a record | 2.9 µs | 7.4 µs |
| Bytes written a record | 69 | 240 |
| Bytes at rest a record | 11.9, of which index 1.1 | 30.6 |
| Wait for an answer, p99 | 0.4 s | 3.0 s |

The LSM logs every record uncompressed, inserts it into a skip list, and rewrites it at each level; a week would have
far more levels than these 30 seconds had. Its keys and chain hashes alone outweigh our records. And retention would be
300,000 range deletions, where we delete a file. Own blocks won on every row.

## What the write-ahead log holds

The pack as it came, so the node never compresses on the way to an acknowledgement. A run's closing chain hash isn't
sent, since the node computes it anyway: one XOR over the pack proves them all, which saves 9 bytes a record. The opening
hash has to stay, because a node that missed a pack must still be able to check the next.

| Pack body (`-codecs`) | Bytes a record | Expanding, ns a record |
| --- | --- | --- |
| zstd, fastest | 54.8 | 246 |
| zstd, literals left raw | 63.4 | 136 |
| S2, better | 65.7 | 146 |
| S2 | 71.5 | 111 |

S2 would save a twentieth of a node's CPU for 30% more bytes in the log. With default payloads a node already writes 123
bytes a record, 154 MB/s at the peak, so we kept zstd.

## Quiet rooms and small blocks

The quietest room gets about one event a second, so its block is as large as its records can wait. Waiting costs memory,
and a longer replay after a crash. Compacting small blocks later would decode and encode everything twice, and was not
built. Instead drafts keep an event once for all its replicas, and come due by a clock that arriving records advance.

| Records in the horizon | Bytes at rest | Replay after a crash at full load |
| --- | --- | --- |
| About 23M | 9.1-9.4 | not measured |
| About 16M | not measured | 24 s of CPU |
| About 9M (chosen) | 11.4-11.9 | 18-21 s of CPU; 7.5-8 s on the shared machine |

Bytes had slack and the restart had none. After a graceful stop the store opens in 5 ms.

The price is paid in repair: blocks average under 2 KB, and one goroutine reading from one store and importing into
another moves 34 MB/s. Shipping whole files would run at disk speed, but only between nodes that share all their rooms.

## Cache misses were the cost

The first version took each run straight to its room: a map, the room, its runs, its draft, the draft's table and data.
That was 3.7 µs a record, 1.9 of it in those visits, since with 240,000 logs none of it is ever in the cache.

Now a fixed table of 8-byte fingerprints says whether a run continues its log's tip. If so, the run is copied to the end
of one of 512 lanes and acknowledged, and each room is visited once for all that gathered in a second or two (`stage.go`).
A reader first moves its own room's runs, so it still sees everything acknowledged. That gave 2.3 µs.

What is left is flat. With default payloads: expanding and checking packs 24%, staging and drafts 27%, encoding blocks
20%, the index 6%. Expanding, SHA-256 and encoding alone come to over 0.8 µs a record, so **a node that checks chains and
regroups can't meet 0.5 µs**. The peer does neither.

## Wrong guesses

- **Huge pages.** The misses looked like TLB misses, and Go never asks for huge pages. Advising a 2 GB ballast turned
  1.5 GB of the heap into them. CPU was 2.7 and 2.8 µs with (and a collector twice as eager), 2.3 and 2.5 without. Removed.
- **Checking a pack before logging it.** Each waiting call then held its pack expanded, and found it cold afterwards. Now a
  pack is logged first and checked after the fsync, by as many calls at once as there are cores; hundreds of calls queued on
  one lock had held 250 MB. An invalid pack reaches the log, and replay refuses it again.
- **The index is cheap.** Writing it is. Under a real sweeper its reads were a fifth of a node's CPU: Pebble charges
  memtables to its cache, which left none for blocks, and each search for a checkpoint walked a log that had none.
- **Times in the index's values.** Pebble can skip blocks by a property, which finds a time although clocks step back. But
  it shows a collector no values, so the filter skipped the very tables that were needed. The time is in the key now.
- **Pebble's own log for claims.** It panics when that log's write fails. With it off, and claims in our log, a bad disk
  only stops the writes, and there is one stream of fsyncs.

## One hot room

Blocks are cut by position, 2,048 of each replica, and wait for the slowest, so that an event is stored once even when
senders are out of step. Three senders into one room reached 2.9-3.1M records a second with `GOMAXPROCS=12`, using six
cores, at 6.4-7.3 bytes a record. While the 60,000-room load ran flat out, a summary, a checkpoint and 1,024 positions of
its busiest room took 1 ms anywhere and 2 ms at the newest records (p99 10 to 20 ms).

## Retention

Cutting only at the recorder's checkpoints would keep a quiet log's last 1,023 records for ever, and with them every old
file. So the node replays from the last checkpoint and makes one at the cut. That costs a visit to every log in each
period, and a retention of five minutes makes a period one minute. In a ten-minute load on 240,000 logs, expiry and its
compactions took about 35% of a node's CPU.

To time it alone, `experiments/storage` stores 18M records of 60,000 rooms in three periods' files, and expires them
with no other load. It counts CPU until the compactions have ended too. The machine was shared; each round ran the three
rows side by side on four cores, with `GOGC=60`.

    storage -corpus C -mixed -rate 150000 -length 120s -flush 500ms
    storage -corpus C -dir D -periods 3
    storage -dir COPY_OF_D -periods 3 -expire 1    # or 3, for one pass

| Expiring three periods | CPU seconds, three rounds | MB written to the index |
| --- | --- | --- |
| Before, a pass for each | 113, 104, 106 | 506, 498, 498 |
| Before, in one pass | 67, 64, 61 | 136, 164, 165 |
| Now, in one pass | 46, 47, 42 | 95, 99, 99 |

So a pass of one period cost 36 s, about as much as taking its records in (27-29 s). By the first two rows, 22 s of that
is the visit to each log, 90 µs apiece, and 14 s grows with the records, which are decoded and replayed. The profile is
flat: walks of the index and the reads that they lead to 26%, the collector 23%, compactions 13%, decoding 8%, replay 4%.
Range deletions were not tried, since a log had only a block or two to delete in a pass.

Two changes followed. A room's replicas share their reads of blocks and one write of the room's summary, where each had
made its own. And a pass is followed by a rest of 19 times its length, so that a costly one takes several periods at once.
A longer fixed period would do the same, but would keep records longer on every node, also where a pass costs nothing.
The rest is capped at the retention, so at five minutes it makes one pass of five, and can double the bytes held.

The first change alone showed no gain on passes of one period: 30, 34 and 27 s against 40, 29 and 25, in single runs that
were not side by side. They wrote 357 MB against 489. (Such a run now takes minutes, since it waits out the rests.)

Not measured: the whole load again, and seven days. A load must now run for several retentions to pay for its expiry.
At seven days the visits come once in 2.6 hours and a log's replay starts at its last checkpoint, so both should be a
few percent of a core. What stays in proportion to the traffic is reading each due file and deleting an entry for each
replica of each block.

## Not solved

A log's past runs, one for each restart of its recorder, stay in its summary after their records have expired. They are
no longer rewritten with each block, but a summary's size still grows with restarts. Dropping them needs the nodes to
agree, or repair brings the claims back.
