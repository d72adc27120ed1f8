# What a recorder costs: memory, and quiet logs

## The problem

Two runs failed on the sending side. In the ten-minute benchmark the load's process reached 49 GB. In the fault
check at a million records a second the senders starved, and waits reached three minutes.

[experiments/senders](../experiments/senders) runs the benchmark's generator and real recorders, over TLS, against nodes
that keep nothing and can be made slow. All figures are from two cores of a shared 32-core EPYC virtual machine
at a load average of 17 to 45. The same binary varied by a fifth from run to run, so they were compared alternately.

## The 49 GB

I first suspected the generator's rooms filling up, and then third copies queued for a slow node. On paper neither came to
half of it. A quarter of the benchmark (100 recorders, 15,000 rooms, flat out against nodes of 8 MB/s) showed it in two minutes.

| Private memory after | 20 s | 1 min | 2 min | 5 min | 10 min |
| --- | --- | --- | --- | --- | --- |
| As it was | 3.0 GB | 4.8 | 7.5 | | |
| Contents in chunks; lists of up to 256 KiB kept | 1.8 | 2.1 | 2.5 | 3.2 at 4 min, and rising | |
| And lists kept only while a quarter full | 1.7 | 2.1 | 2.4 | 2.65 | 2.7 |

Half the heap was batches' buffers. A batch came from a pool, and kept its memory from one use to the next. That is right while
a few are in use. But a recorder whose nodes answer in five seconds has 66 small batches in flight, and the limit of
16 MiB counted what they held, not what they could hold. Each large payload or hot log stretched one more to
megabytes, and a pool that is never idle never lets go. So a real server leaked too, more slowly, for as long as it was pushed back.

My first fix had the same fault in small: with a fixed limit on what is kept, all 7,000 batches crept toward the limit. What is
kept has to follow what was used.

About half of what remains is the generator. The spools were not it: 0.4 to 0.5 GB throughout, since a flat-out load keeps only a million records unsaved.

`TestMemoryIsBounded` gives one recorder 750 logs for a minute of traffic:

| Peak heap, MiB | Before | After |
| --- | --- | --- |
| Healthy | 27 | 13 |
| Pushed back by 5 s | 88 | 25 to 32 |
| One node never answers | 76 | 14 |
| Cut off for 48 s, then catching up | 231 | 57 to 65 |

The same run showed that waiting was dear. Each shipment woke twenty times a second to see whether it lacked anything, and 7,000 of them took a third of
the process. They now wake less as they age, which took a pushed-back record from 15.3 to 10.3 µs.

One thing still grows, and must: a log's cut has an entry for each origin that it has ever seen.

## Quiet logs

A server's log gets a record every quarter of a second, so it has always left the cache. An earlier profile was flat, and we
concluded that nothing stood out. It was flat because every step took a miss or two, one after another, and on this
machine, with nested page tables, a miss can cost 500 ns.

| Change | Why |
| --- | --- |
| A log, its queue, its page list and its cut are one allocation | One fetch in place of seven |
| Origins are three flat arrays, not a map of strings | Fewer places to visit |
| An acknowledged log with no news is settled at once | It used to be fetched again by the next round |
| Placement is a table of node numbers | It was a pointer, a slice, a name and a map look-up for each copy |

## Prefetching, built and removed

The pump also took logs 16 at a time, and prefetched them before it worked on them. The store did the same for a pack's runs.
Go has no prefetch for programs, so that took a short loop in assembly (`internal/prefetch`, as of f29250d). But the system
is to be written in Go. The nearest thing in Go reads a byte of each cache line (the commit "prefetch: read ahead in plain Go").

| Median CPU for a record, ns | Assembly | Plain reads | Nothing |
| --- | --- | --- | --- |
| The store, side by side on a core each, six runs | 1,540 | 1,700 | 1,750 |
| The store, in turn on three cores, five runs | 1,960 | 2,040 | 2,080 |
| `BenchmarkQuietLogs`, side by side, three runs | 3,620 | 3,580 | 4,030 |
| `BenchmarkQuietLogs`, in turn, three runs | 4,260 | 5,020 | 5,340 |
| `Append` on 750 logs, in turn, three runs | 433 | 488 | 475 |

The store took 8 million small records flat out from `experiments/storage`. One binary varied by up to half between runs.
Plain reads won back about 3% of a node and 6 to 11% of a recorder, which is within that. They also raced with writers on purpose, through `unsafe` and
hidden from the race detector. So there is no prefetching now, which in these runs cost the store 6 to 14% and a recorder 11 to 25%.
Other runs put the store's loss at 24 to 44% ([ingest-cost.md](ingest-cost.md)). The figures below were measured with the assembly.

## The generator

It took 3.5 µs a record, two of them in keeping every replica's values and running `kv` on them. But a payload is a function of
its event's number, so `sim.Lean` remembers only which event wrote a key, and spells an event once for all replicas. A test holds
it to the full simulation, byte for byte, so the load is the same as before. It takes 1.7 µs.

Being cheap and repeatable, it also replaces bookkeeping. To check a log that has partly expired, the expired records are
generated again and taken out of the digest.

## The compressor

That left zstd as over a third of the process. [experiments/pack-codec](../experiments/pack-codec), for records of 293 bytes:

| ns to pack / to expand / bytes | 234 records a pack | 24, as on 50 nodes |
| --- | --- | --- |
| zstd, fastest | 2,000 / 375 / 93 | 2,500 / 760 / 110 |
| The same without Huffman codes | 1,750 / 258 / 111 | 1,790 / 310 / 139 |
| S2 | 630 / 237 / 126 | 580 / 235 / 145 |
| S2, then Huffman codes | 970 / not timed / 109 | 1,510 / not timed / 122 |

The small benchmark understates the gap: inside the load zstd took 3.4 µs and S2 0.4. Yet a real server sends 3,000 records a second, so
zstd costs it a hundredth of a core, while S2's extra third lands on three nodes' disks. So packs of large
records stay with zstd, and small packs and small records get S2.

## Together

| CPU for a record | Before | After |
| --- | --- | --- |
| `BenchmarkQuietLogs`: recorders alone, 1,000 origins a log, on five cores | 10.3, 11.0 µs | 4.8, 4.6 µs |
| Generator, recorders and TLS: `--rate 100000 --senders 32 --rooms 4800` | 10.8, 11.5, 12.2 µs | 7.0, 6.9, 6.9 µs |
| The same with `--small` | 9.5, 10.6, 11.1 µs | 5.4, 5.2, 5.2 µs |

The aims were 2 µs for the recorder, and 5 for the whole load, so that 20 cores could offer four million records a second. Both are missed on this
machine, the second narrowly for small records. No run had 20 cores. What is left, roughly: the generator 1.7 µs, the append's own misses 1, the pump 1,
TLS and system calls 0.8, the chain 0.4, and the compressor.

On 50 nodes a record is packed three times and travels in packs of two dozen, which cost 17 µs with S2 and 25 with zstd (one run each).

Not built: a recorder could keep the packs that a slow or restarting node has missed, and send them later. That might spare it a repair, but the two would race.

## An append's own misses

With 750 logs `Append` took 540 ns on a busy machine, and a third of it was in `Unlock`. Unlocking waits until earlier stores are done, and a new spool page was labelled under one lock and filled under another, so their cache misses came one after the other.
Labelling outside the spool's lock took it from 584, 572, 596 and 547 ns to 552, 550, 496 and 516, alternately, at a load average of 46.

## Measured again

At 326d3d3. The virtual machine had eight cores and ran nothing else, but was one of the slower ones. On the shared machine the load average was 25 to 45, and 68e8fff ran alternately.

| | The virtual machine | Shared | 68e8fff, shared | Target |
| --- | --- | --- | --- | --- |
| `Append`, one log, ns | 396, 344, 355 | 315, 306, 278 | | 500 |
| `Append`, 750 logs, ns; no allocation | 583, 604, 649 | 511, 602, 669 | 707, 592, 634 | 500: missed |
| Its whole cost with quiet logs, µs | 9.0, 8.6, 8.7 | 8.4, 8.6, 8.3 | 7.5, 7.5, 7.5 | |
| `record --cluster` on one core, thousand lines a second | 256, 246, 300 | 210, 238, 251 | 238, 252, 254 | 300: missed |
| `record --local` | 192, 214, 166 | | | |

The older commit met both targets on a quiet machine and misses them here, so most of the miss is the machines'. But a quiet log costs about a tenth more than it did, and `record` was slower in each pair. I didn't find out why.

One room that `sim` recorded flat out, at about 1.1 million records a second, left the waits of 4,800 other rooms as they were: p99 88 ms before and meanwhile, and 102 and 104 at worst. That was on three nodes of eight cores, with 100,000 records a second in the other rooms.
The slowest node took only four fifths of the hot room's copies, and left the rest to repair.
