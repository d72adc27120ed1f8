# What a node spends on a record

## The problem

Three nodes of four cores couldn't hold today's peak. Each gets all 1.25M records a second, so holding it allows 3.2 µs a
copy, and the target of half-busy nodes allows 1.6. A node took 6 to 9, at rates far below the peak. With 60,000 rooms and
400 senders a pack holds a record or two of each of some 200 logs, so nothing is shared within a pack.

All figures come from `experiments/storage`, which replays packs made ahead of time into one store or one real node, on
four virtual cores, with files on tmpfs. "Default" payloads have 20-200 bytes and make records of about 300; "small"
ones have 48. The machine was shared, and its cores are hyperthreads: one zstd loop took 297 ns alone and 425 beside a
busy sibling. The same build varied by as much, so only runs made side by side are compared.

    storage -corpus C -length 24s [-mixed]
    GOGC=50 taskset -c 0-3 storage -corpus C -dir D -speed 0
    storage -corpus C -cluster cluster.json -pid NODE [-rounds 25]

## Before and after

The store alone, flat out, in three alternate runs. CPU includes making the last blocks. The design that lost is 64282ec.

| | Small: before | After (a44df99) | Default: before | After |
| --- | --- | --- | --- | --- |
| Records a second | 1.60-1.77M | 3.13-3.35M | 1.23-1.47M | 2.37-2.56M |
| CPU a record, µs | 2.27-2.46 | 1.32-1.41 | 2.67-3.16 | 1.68-1.84 |
| Bytes at rest | 11.6-12.0 | 11.6-11.9 | 23.7-24.0 | 20.4-21.8 |
| Bytes written | 71 | 84 | 131 | 125 |
| Read of a checkpoint and 1,024 positions, p50 | 0.5-0.7 ms | 0.13-0.16 | 0.5-0.6 | 0.17-0.18 |

One real node, sent 1.25M records a second over 400 TLS connections, with no peers and no sweeper, took 1.7-1.9 µs a
small record and 2.4 a default one, in 1.0-1.2 GB. It answered within 33-71 ms (p99), and was ready 2.4-3.7 s after a
SIGKILL. **So a node holds the peak, but not at half its cores.**

Those runs, and all below, had prefetch instructions, which were the product's only assembly and were then removed (896d25f).
In two alternate runs each, the store went from 1.19-1.20 µs a small record to 1.48-1.72, and from 1.59-1.66 a default one
to 2.02-2.31. Race-free reads in their place gave 1.50 and 1.52 against 1.69 and 1.46, which is no clear gain. The real node,
in a quieter hour, then took 1.7-1.9 and 2.2-2.4 µs, answered within 23-42 ms and was ready in 2.7-3.1 s.

Where the store's time goes, in ns a default record. The first column is from a busier hour, and its total was 4,400.

| Paid for each | Work | Before | After | What sets its floor |
| --- | --- | --- | --- | --- |
| Byte | Logging the pack | 100 | 55 | The kernel's copy |
| Byte | Expanding it | 515 | 290 | Unchanged code. S2 takes 200. |
| Record | Parsing and chaining | 570 | 310 | One block of SHA-256 a record (80), and each distinct body once (85) |
| Run | Finding its log, and copying it to its room | 1,400 | 280 | About eight cache lines, at 5 ns each if fetched together and 200 if not |
| Record and event | Encoding blocks | 935 | 395 | Templates and compression, which buy the bytes at rest |
| Block | Writing and indexing it | 380 | 180 | One key, written in order |
| | The collector | 135 | 75 | |

Expanding, checking and encoding come to 1 µs by themselves. A node that does all three can't approach the peer's 0.7.

## What paid

**A run goes straight to its draft** (`tips.go`). Before, it was copied to one of 512 lanes, sorted, and copied again, so
that a room was visited once for many runs. But the visit is only dear while each cache miss waits for the one before. A
table now leads from a log's hash to the open piece of its draft, and four passes over a pack fetch buckets, pieces,
drafts and the places to write. Staging is gone, and with it the rule that every reader must first drain it. When a
draft comes due its pieces are handed on to the next, which halved the time spent on the long way, from 8.7 s to 4.4 in a run.
The passes that fetched ahead were later removed: [recorder-cost.md](recorder-cost.md) says why, and what that costs.

**An event is hashed once.** The chain was SHA-256 over the hash before and the content, so no replica's work served
another's. Now it links a hash of the body, and a record's own time lies outside the body. A table of recent bodies'
fingerprints spares most records both parsing and hashing, and the same hash finds the body in the draft. A fingerprint
that matched by chance would break the pack's seal, and the pack is then checked again without the table. Recorders and
verifiers pay one more block of SHA-256 a record.

**Huge pages for the whole heap.** They had been tried twice and dropped ([node-storage.md](node-storage.md)).

| Random reads in 512 MB, ns | Each waiting for the last | Fetched 300 at a time |
| --- | --- | --- |
| Small pages | 458 | 26 |
| Huge pages | 246 | 6 |

With only the tables and drafts in them the store took 3.67 µs, and with the whole heap 3.08, in consecutive runs with
zstd's time the same in both. Advising 2 GB at once was fragile because the runtime may clear it. In steps of 32 MB it
clears one at most. The price is that a first touch cost 11 µs for each 4 KB on this virtual machine, against 2.3.

**A journal in the index** (`journal.go`). Runs of 24 s hid the largest cost that was left. In a three-node cluster with
30,000 rooms and a minute's retention, compactions were 21% of a node after two minutes, and reads of the index 8%. Each block wrote five keys,
all over the key space, so every few flushes rewrote the whole level below. Now a block writes one key, at the end of a
journal, and rooms are saved in rounds with up to 16 entries to a key. The same run then gave 4.6% and 3.9%, and 16.7
CPU-s a million records for the cluster, against 21.2, though repair got cheaper in between too. A restart pays 1.6 s of CPU to read the journal.

**Packs' memory is lent.** Requests were 70% of a node's garbage. The same pool bounds what waits for an answer. Before
that bound, the slowest of three nodes on separate machines gathered 157,000 goroutines and 6 GB: the other two answered,
so nothing held the senders back.

## The pack's codec

| Default records | Bytes | Compressing, ns | Expanding, ns |
| --- | --- | --- | --- |
| zstd | 106 | 1,840-2,250 | 305-420 |
| zstd, literals left raw | 124 | 1,540-1,870 | 215 |
| S2 | 140 | 1,000 | 205-215 |
| S2, then Huffman | 122 | 860 | 320-335 |

S2 would save a node about a twentieth, but with blocks it would write some 200 MB/s at the peak, to a disk that takes 220.
So zstd stays for large records, and S2 has small records and small packs, where there are bytes to spare.

## Expiry

With small records and three minutes' retention, one node held 1.25M records a second for ten minutes, in at most 1.7 GB.
But a pass cost 1.2 cores for 75 s, and answers took up to 2 s meanwhile. On separate machines, with a sweeper and repair
running too, the same pass cut the rate to 0.5-0.95M.

Expiry now sleeps seven times as long as it works whenever a pack has waited 25 ms for a core. It also decodes into
reused memory, and tables of the index end where the kind of key changes. The same ten minutes then held
1.24-1.25M in every 12 s, in at most 1.45 GB, at 1.4-2.1 µs a record and 2.4-2.7 during a pass. After the first 12 s, in
which all rooms are new, the worst p99 of any 12 s was 197 ms and the next 130. The later rounds of such a run repeat the
corpus's events at new positions.

## Weighed, and not built

| Idea | Why not |
| --- | --- |
| One home makes the blocks and ships them | Encoding is 23% of a node. It would save two thirds of that, less the imports, and the other homes would still need drafts to answer reads. |
| A chain without SHA-256 | It would save about 150 ns, and the chain would no longer be cryptographic. |
| Logs numbered for each connection | Hashing the names takes under 10 ns a record. And a pack could no longer be replayed or forwarded alone. |
| Sending a body's hash in its place | The replicas' packs race each other, so a node would often have to ask again before it answers. |
| Longer drafts, with a second level on disk | Work for each block is down to a tenth. The drafts' length is bound by the restart, and spilling them would about double what is written. |
| Calling SHA-256's block function through its saved state | 72 ns against 118 for a link, or 2% of a node, by relying on an undocumented layout. |

## Wrong guesses

- **That prefetching is free.** A prefetch that misses the page table stalls. Issued a few runs ahead, among other work, the
  drafts' took 2.2 s of a run, and 1.4 in a loop of their own.
- **That I had fetched all that a write touches.** Slicing through a pointer to an array reads its first byte, as a check
  for nil. That one load was 2.2 s of 91.
- **That the new path would halve the cost.** Its first version gained a sixth. The rest came from huge pages and from
  work for each block, which the profile had spread too thin to notice.
- **That a hot room would gain.** One room of 333,000 events a second costs 2.4 µs a record, against 2.1 before, in single
  runs. Its runs were long already. My guess is that fewer of its replicas' bodies match, since they apply concurrent events in different orders.

## Not solved

- Far past its capacity a node exceeded 2 GB: 3.1 to 5.0 on separate machines, before expiry gave way. A node that keeps
  missing packs holds an extent for each hole until repair fills it, and nothing bounds those.
- No run was longer than ten minutes. A week's index is a thousand times larger, and its compactions will cost more.
