# What a pack costs, and the collector

## The problem

On `bench day`, packs took 3.7 of three nodes' twelve cores, or 1 µs a record on each, and the collector 1.1. A node reached 2.4 GB. The aims were 1.8 cores, 0.4 and 2 GB. **The first two are missed by far.**

## The roofline

A pack has 780 records in 326 runs. A record takes 154 bytes once expanded, and a quarter of the bodies are new. These are nanoseconds a record on one node, from the day's profiles of its first two quarters.

| Stage | Before | Floor with this format, estimated | What sets it |
| --- | --- | --- | --- |
| Sockets, TLS and calls | 170 | 100 | Two fifths is the kernel's, for some 4,000 calls a second |
| Expanding | 190 | 140 | About five matches and 25 random bytes |
| Reading the heads | 80 | 35 | Six varints |
| Two hashes, the table of bodies, the form | 170 | 80 | |
| Drafting | 330 | 130 | Five cache lines a run, and one a record |
| The rest | 50 | 20 | |
| **All** | **990** | **505** | |

So even the floor is 1.9 cores. On these virtual machines a dependent read from 4 MB takes 126 ns, so nothing past a core's own megabyte is cached. A miss takes 230 ns alone and about 20 among 64 others, which is most likely the two levels of page tables.

A collection took 0.6 CPU-s, and its write barriers and assists half as much again. A node allocated 270 MB a second, with 1,180 MB in use and 1,500 MiB allowed, so one came every 1.5 s.

## What each change gained

Times are from `BenchmarkAStoreTakesTheDay` on four cores of a busy machine, scaled by zstd's time in the same profile. They vary by 5 to 10%. Bytes are from a node's heap profiles on the day, unless they are called estimates.

| Change | Gain by itself |
| --- | --- |
| Prefetching 64 runs at a time with no room locked; no read of a chunk's first line to check for nil; the models' and a new chunk's lines | Drafting from about 250 ns to 205 |
| A fingerprint's second half is the hash that the sum needs anyway | With the prefetching of its table, checking from about 135 to 100 |
| Varints with no loop, and a run's fields set in place | Reading the heads from 56 to 46 |
| A record's first look at the table of bodies tells its model | 3% of a pack, within the noise |
| zstd's second level, for short packs under 192 KB | 12% of expanding, and 1.8 bytes of 55. A recorder pays 0.4 µs a record in a loop, and about 1.5 on the day. |
| Replies are encoded into memory that is used again, by method and with their usual size | 34 MB a second were theirs |
| A check allocates nothing for a record's extra | 14 MB a second |
| The memo and the table of bodies have 16 MB each, for 64 and 32 | 64 MB |
| Tapes' slabs go once they are empty | The pool kept 370 to 480 MB, where drafts take 280 |
| The list of new blocks is encoded | 55 MB to an estimated 20, and over a million pointers |
| A loaded room's runs have no spare room | An estimated 28 MB |
| No poll for a registry's row whose run the node has | A node answered about 1,400 heads a second, likely most of them for these. An opening and a close from 0.44 ms to 0.39, in one pair of small days. |

Together a store takes a pack's record in about 500 ns, for 600.

**On the day that gain doesn't show.** These are single runs on 32 cores, whose host was more or less busy, and other changes lie between them. The figures are for the calm quarter.

| Cores of the three nodes | Packs | Go's runtime | A node allocates, MB a second |
| --- | --- | --- | --- |
| Before, two runs | 3.7, 4.1 | 1.1, 0.9 | 270 |
| With about half of the table, and 1.3 cores taken by the host | 4.05 | 1.0 | 177 |
| With all of it | 3.9 | 0.7 | Not taken |

## Beside NATS JetStream

One run of each on four shared cores, with a core for each node, and data in memory. So it is no match for [the full comparison](../docs/performance.md#against-nats-jetstream), which wasn't run again.

```sh
bench/compare.sh --node-cores 4/5/6 --load-cores 7 --rate 100000 --senders 32 --rooms 4800 --flush 250ms \
  --payloads small-json --ahead 25s --warm-up 8s --duration 12s --runs 1 --sweepers 0 --dir /dev/shm
```

The nodes took 5.0 µs a record and NATS 2.5, where the aim is the same. Both had a p99 of 300 ms. A copy at rest took 19 bytes against 79.

## What lost, and wrong guesses

- **Prefetches spread between the runs' work,** four runs ahead, were slower than the plain reads that they replaced. A prefetch that misses the TLB holds up what follows it, so only a tight loop overlaps them. In such a loop they gain little over reads. Their use is that they need no lock and no valid address.
- **zstd's second level first seemed to expand 27% sooner.** That was one pass after another on a noisy machine. In turn, pack by pack, it is 12%. Its third level saves 1.2 bytes more, for another 0.6 µs. With no entropy coding expanding takes half, for 9 bytes, which [cost far more between zones](sending-short-records.md#two-designs).
- **A zstd decoder for each core, and a search of a bucket with no branch:** nothing.
- **No waypoints in small drafts** would save about 12 ns, but a read of a draft's newest records would then encode all of it.
- **Tapes outside Go's heap** weren't built. With a fixed aim for all memory they leave the collector no more room, and their pointers are an estimated 2% of its work.
- **The write-ahead log** takes 0.14 cores, so direct I/O wasn't tried.
- **Not built: drafting later, by room.** A node would check each run against one line of a table, and sort a second or two of records into drafts while those are cached. That might save 100 ns, but holds each body four times meanwhile, some 250 MB.

## The recorder

An unrelated commit had undone [the spool's order of pages and its slower mirror](sending-short-records.md#the-recorder) three minutes after they landed, and no test noticed. Both are back. The order now has a test. In `BenchmarkServersAtThePeak`, which had gone too, an event takes 21 µs for 40 on JSON values, and 13 for 18 on small ones. That is one run each, beside other work.

On the day a real recorder takes about 33 µs a record, with 100 of them in one process and so with cold caches: appending 6, canonical JSON and reading the spool 4, chaining and shortening 4, compressing 4, the mirror 5, and calls, acknowledgements and openings the rest. With small values the mirror writes a page or two for each log that has changed, whatever their order.

## At most 256 logs in a call

One `record` of 20,000 logs with numbered positions, a line each, on three nodes that shared four cores with it, in turn:

| Logs in an Open or a Declare | Seconds | Nodes' CPU-s |
| --- | --- | --- |
| 256 | 1.8, 1.5, 2.1 | 4.2, 3.5, 6.0 |
| 4,096 | 1.4, 1.3, 1.3 | 3.1, 3.0, 3.2 |

So the bound costs such a crowd about a third. It stays: a server has some 600 logs, which mostly ride in packs, and with longer replies a busy coordinator was taken for a paused one.
