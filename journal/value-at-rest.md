# A value at rest: left to the compressor, or stored once

**Problem.** A week is 756 billion records, and the target is 20 bytes each. The prototype's packed to 22–39. Most of
60,000 rooms are quiet, so most blocks hold tens of events, where a compressor has nothing to learn from. And every
record is encoded on three nodes, so time counts as much as size.

**Both were built.** `experiments/value-at-rest` stores each record whole, the replicas side by side so that copies of
an event are neighbours, and compresses the lot. `internal/block` stores an event once and predicts its values. The
experiment round-trips both on `internal/sim` rooms of four replicas with 48-byte payloads, without checkpoints. Cells
are bytes / encoding ns / decoding ns for a record, on one core, the best of nine runs. The machine (AMD EPYC) was
shared and busy, and times moved by up to a half between runs; sizes are exact.

| Block | Whole, s2 | Whole, zstd fastest | Whole, zstd default | Stored once |
| --- | --- | --- | --- | --- |
| Quiet, 10 events | 36.4 / 282 / 372 | 30.5 / 691 / 379 | 29.8 / 714 / 265 | **18.5** / 336 / 195 |
| Quiet, 25 | 32.6 / 181 / 207 | 24.3 / 466 / 318 | 23.1 / 622 / 338 | **12.8** / 301 / 143 |
| Quiet, 50 | 31.3 / 189 / 189 | 22.2 / 423 / 244 | 20.9 / 484 / 249 | **10.6** / 315 / 129 |
| Busy, 2,048 | 27.1 / 381 / 217 | 20.3 / 581 / 207 | 19.1 / 764 / 191 | **4.4** / 402 / 120 |
| Busy, 8,192 | 26.9 / 354 / 212 | 20.1 / 632 / 207 | 18.9 / 678 / 199 | **3.8** / 619 / 144 |
| Harsh, quiet, 10 | 40.3 / 326 / 211 | 35.6 / 840 / 259 | 33.1 / 935 / 274 | **22.0** / 415 / 187 |
| Harsh, quiet, 25 | 36.2 / 285 / 178 | 29.4 / 559 / 257 | 27.6 / 668 / 215 | **16.3** / 421 / 128 |
| Harsh, busy, 2,048 | 34.4 / 461 / 187 | 27.0 / 720 / 203 | 25.8 / 877 / 192 | **7.7** / 511 / 119 |
| Payloads of 20–200, 2,048 | 47.1 / 586 / 277 | 34.1 / 1143 / 312 | 32.2 / 1293 / 305 | **13.5** / 631 / 164 |

The simulator is kind: of a 48-byte payload only about ten bytes are free text, mostly words, and its times are whole
milliseconds. The harsh rows make that text random and the times exact to the nanosecond. There, blocks of ten events
miss the target.

**Stored once wins:** 1.5 to 5 times smaller than either zstd, and no slower. Only s2 encodes faster, and it never
meets the target. Even with the copies adjacent, zstd spends about 20 bytes a record on saying where its matches are,
since every id, key and number breaks one. Decoding gains too, because replicas share one payload in memory.

## Templates

Sharing among replicas leaves three texts for each event: the payload, the value after, and the value before a key's
first touch in the block. The value after mostly repeats the payload, but a node has no reducer to derive it with. So
a text is split at its JSON strings and integers, each is looked for in the event, and the recipe is what is shared.
A wrong guess costs bytes and never correctness.

To see whether that earns its 300 lines, `findSlots` was made to treat each text as one slot (`BenchmarkAppend`, which
includes checkpoints):

| Bytes a record | Quiet, 10 | Quiet, 25 | Busy, 2,048 | Three replicas, 5,000 origins, 1M keys | Payloads of 20–200 |
| --- | --- | --- | --- | --- | --- |
| Without templates | 31.8 | 15.5 | 8.5 | 11.5 | 20.0 |
| With | 18.5 | 12.9 | 4.7 | 6.4 | 14.1 |

Encoding took about as long either way: what templates cost, zstd saves.

## Wrong guesses

- **That size would be the hard part.** The first version met it everywhere, and missed on time. In a 25-event block,
  building Huffman tables was a quarter of the encoding. One fixed table for short text, and none for short columns of
  numbers, took that block from 328 to 190–230 ns at the same size (12.75 to 12.86). A block of 50 paid for it, from 8.7
  bytes to 10.6. The table comes from an English book and JSON's punctuation, not from the simulator. A zstd dictionary
  wasn't tried: one trained on `kv` would help no real product.
- **That larger blocks are better.** From 2,048 events to 8,192 they save 0.6 bytes, and cost 318 ns against 239. The
  profile is cache misses in comparing replicas' records; compression is 8% of it. Encoding the replicas in step, a few
  records of each at a time, is the next thing to try.
- **That decoding is parsing.** Much of it is the garbage collector. The same busy block takes 120 ns a record in the
  experiment, whose heap is large, and 186 in `BenchmarkDecode`, whose small heap is collected all the time.
