# Merging at the peak, and what blocks cost

## The problem

On the day at scale 1, making blocks took 1.9 of the nodes' 9.4 cores, and the index 0.45. No merge had run at that rate, since a day is shorter than a period. At the 4.5 µs a record [last measured](spelling-short-records.md#the-merge), it would take 5.6 cores of each four-core node.

Unless it says otherwise, a figure is from one run on four cores of a machine whose other 28 were busy.

## Blocks

Nanoseconds a record on one node, from the day's profile. The floor is an estimate.

| | Before | Floor | What was done |
| --- | --- | --- | --- |
| Spelling out the busiest rooms, about 6% of the records | 122 | 0 | Only a room with a 64th of the node's records is busy. A fleet has none. |
| S2 | 67 | 45 | Nothing. Without it the writes would cost more. |
| The rest of encoding, and reading the tape | 80 | 25 | One list of slices less, for its write barriers |
| Writing and syncing | 36 | 25 | Nothing |
| For each block: sealing, filing and saving its room | 135 | 40 | Slots for a heap. A room's runs are fetched together, and share their names. |

`BenchmarkAStoreTakesTheDay` went from 345 to 225 ns for all that. The first row is 97 of the gain, and the others weren't measured apart. Its price: at the peak, a reader of the busiest rooms has them spelled out, as for all the others.

Two thirds of the bytes written to the index were the sweeper's marks. In a storm each kept incident asks for a flush, so the first level was compacted every few seconds, and each byte was written nine times. It now holds 20 layers for 8. Only the last level is compressed, tables are written 256 KB at a time and not 4, and the journal has tables of its own.

## The merge

Two things were wrong at the peak.

**A first merge gained nothing.** It took what the system's cache can hold, 512 MB. That is 17 seconds, or two blocks of a room. A second merge joined those series, and a third joined its results, each with all the work on the index.

| Option | |
| --- | --- |
| Read by the index, with a seek for each block | 6,000 a second, all the time |
| A file for each of 64 shares of the rooms | 64 syncs for each batch |
| Seal drafts in the order of their rooms' hashes, so that files are sorted | Free. But the drafts that a sweeper's stream ends early would be out of order. |
| **Sort a copy while listing the blocks** | One more write, of about 25 ns a record. It changes no index, and as a mere cache it needs no recovery. |

The first three were only reasoned. A merge now takes forty files, which is eleven minutes at the peak.

**Spelling out costs too much.** It hashes every value, parses it for templates, and decodes the result again. No tuning would have brought that under 1 µs. So a period that came too fast is only joined.

`BenchmarkAStoreMergesTheDay`, on eleven minutes of a small fleet with the peak's rooms, and memory in proportion:

| | Small values: µs a record | Bytes | JSON: µs | Bytes |
| --- | --- | --- | --- | --- |
| Fresh | | 18.7 | | 26.3 |
| Spelled out | 2.3 | 6.3 | 10 | 12.2 |
| Short, with zstd, and decoded again | 0.75 | 11.2 | | |
| Short, with S2 and a Huffman code, and decoded again | 0.65 | 12.9 | 1.9 | 16.2 |
| **The same, not decoded again, and with S2's better search for heavy bodies** | **0.6** | **12.9** | **1.5** | **15.5** |

The JSON fleet had 4 MB of memory, which made its merges small and its index busy.

By list prices, spelling out is the cheaper: 6.6 bytes cost about $1,200 a month, and its cores $360. It loses only because a node that is sized for its peak doesn't have them. So it stays for periods under 1 MB a second and core, and a larger node does it at a higher rate.

What a period that stays short gives up:

- Its chains are checked by its readers, a sweeper's visits among them. The merge and the stream check none. Nor did the scrub, so [a spoilt block counted as a copy](bugs/spoilt-short-block-counts-as-a-copy.md) until then.
- A record that loses every copy takes those that rest on it, for the whole retention. Joined spans state fewer chain hashes, so damage reaches to the checkpoints on both sides.
- A refill copies short blocks only of the younger half of the retention. A peer spells out the older ones.

## Expiry

A log that has closed has no later checkpoint to be cut at, so its last records are read. That spelled out a whole merged block, encoded it and decoded it again: 586 ns for each record of the store, if rooms live eleven minutes as on the day. It now spells from the last checkpoint and encodes nothing, which takes 184 ns. That is 0.23 cores at the peak. A pass is held to a tenth of one until it is two periods behind, so expiry then runs up to that much late.

## On the day

One run at 3702b571 on 32 quiet cores: `bench day --seed 9107 --duration 128s --node-down=false`, with `history.Period` cut to a minute so that merges begin. Nothing expired. It lost no record, and had no wrong answer of 4,866.

| Quarters of 32 s | First | Second | Third | Fourth |
| --- | --- | --- | --- | --- |
| Cores a node | 2.95 | 3.66 | 3.72 | 3.72 |
| Blocks and merges, on all three | 2.28 | 3.21 | 3.20 | 2.77 |
| The index | 0.25 | 0.27 | 0.48 | 0.55 |
| The collector and the rest of Go's runtime | 0.71 | 1.47 | 1.57 | 1.52 |
| Acknowledgements' p99, s | 0.76 | 0.77 | 1.3 | 2.0 |
| The largest node, GB | 2.0 | 2.3 | 2.7 | 2.8 |

**Merging didn't keep up.** The first period, with about 37 s of traffic, took some 100 s. The nodes were saturated, so it got 0.2 to 0.5 cores of each. Over half of that went into the index, which costs by the room. A real merge spreads that over eleven times the records.

**Blocks missed their aim of one core, by far.** Without merges they took about 1.6, by one node's profile of the first quarter, where I had worked out 1.2 from the benchmark. Writes to the block file took 90 ns a record there, and 14 in the benchmark. The short period also has each log write a checkpoint every 30 s. The index met its 0.25 until the merge's edits came.

## Reads

Over half of a read of short JSON blocks went into encoding them whole, since each small block states its keys' values anew. A reader now gets neighbours as one block, which is encoded beside the spelling of the next.

These are milliseconds for an unswept verdict on [five quiet rooms](spelling-short-records.md#verdicts), on 32 quiet cores, with the two programs in turn:

| | 98968dba | 31ad7c73 |
| --- | --- | --- |
| The first round | 147 | 176 |
| Later rounds | 111, 107, 109 | 100, 103, 97 |

**The first verdict on a room is still a fifth slower.** Its reader asks for 1,024 positions at a time, in three rounds, and each takes the node about 12 ms. Asking for them at once wasn't tried.

## Schedules that lack what records rest on

In `TestShortSchedules` repair filled most holes before an audit came. `TestRestingSchedules` cuts one node from its peers, and has it and another miss packs in turn, in rooms of three keys. It audits the disks meanwhile. A third have a recorder of whole records, a quarter begin at level 2, and half merge as at the peak.

| Broken on purpose; schedules of 24 that failed | Short | Resting |
| --- | --- | --- |
| The store looks only at a run's last record, and the recorder doesn't forget after a whole resend | 0 | 9 |
| Only the first | 0 | 0 |

So the recorder's rule hides the store's in these schedules, which only `TestAShortRunIsTakenOnlyOnWhatItRestsOn` holds by itself.

Of 5,700 new ones, 5,699 passed: 700 and 1,000 on four cores, and 4,000 on 32 at 31ad7c73. In those 4,000, nodes refused 44,278 runs as unfounded, and 21,038 audits spelled the disks out. The one failure [has nothing to do with short records](bugs/named-pair-gets-a-later-culprit-beside-a-cut-off-server.md). Another 360 merging and meeting schedules passed with every merge left short.
