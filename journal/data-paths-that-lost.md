# Data paths that lost

At cfadaba each of a room's three nodes expands, parses, hashes and encodes every record. That takes about 8 CPU-s per million, and the peak isn't held. Two ways out were prototyped: **one home opens**, inside the real code and with its formats, and **cells**, from scratch. The first won. This entry keeps the other, and the ideas that added nothing to the winner.

CPU is in CPU-s per million records, over three nodes. All figures come from shared machines, and most from single runs: compare only within a table, and take less than 5% for noise.

## Cells

The code is in [experiments/cells](../experiments/cells). A recorder turns each record into two strings that depend on nothing else, so replicas that agree send equal bytes. One loop on a node logs and acknowledges them unread. One home later sorts a window's cells by room, keeps equal ones once, and ships the segment to the others.

On the same traffic, of 100 senders and 15,000 rooms, with data in memory:

| | CPU at 312,500 a second | At 1.25 million | Flat out on a core each, millions a second | Bytes at rest |
| --- | --- | --- | --- | --- |
| NATS JetStream | 6.3-6.6 | 3.7-3.8 | 2.1 | 103 |
| One home opens | 4.4 | 3.2-3.5 | 1.0-1.2 | 18 |
| ... with one loop for the sockets, and one queue | 3.4-3.6 | 3.0-3.1 | 1.0-1.1 | 18 |
| The cells' node, with our packs and blocks | 2.8-2.9 | 2.7-3.0 | 1.2 | 19.5 |
| Cells of plain deltas, under zstd | 2.2-2.3 | 2.2 | 1.5-1.6 | 24 |
| Cells of deltas, with a trained dictionary | 1.4 | 1.3-1.4 | 2.5-2.8 | 35 |

Cells are cheaper, and lost all the same:

- The prototype has only the healthy path: no runs, failover, restart, repair, retention, queries or sweeper. With our formats it saves 1.5, of which 0.55 is the work that it leaves out. Another 0.55 is its loop, which the winner can have too.
- With that work put back, dictionary cells would take about 1.9 and plain deltas 2.8 (both estimated). The first is half the peer with no margin, for new formats and twice the disk. The second isn't worth a new format.
- Chains are not checked before the acknowledgement.

The first guess was cells made from **templates**. They took 0.8, and held 5 million a second on two cores a node. But they fit only the generator. On real JSON their table reached 96 MB in 30 s. Since then [the benchmark](capture-benchmark.md) has real payloads.

| Bytes on the wire / at rest | The generator | Keystrokes | Yjs updates | JSON of 0.2-1 KB | JSON of 1-5 KB |
| --- | --- | --- | --- | --- | --- |
| The peer's zstd packs | 105 / 105 | 97 / 97 | 70 / 70 | 224 / 224 | 582 / 582 |
| Our packs and blocks | 113 / 20 | 107 / 17 | 108 / 14 | 233 / 40 | 592 / 93 |
| Templates | 83 / 22 | 369 / 95 | 95 / 25 | 581 / 158 | 2,927 / 755 |
| Deltas, with a fixed Huffman code | 139 / 36 | 82 / 22 | 92 / 24 | 275 / 70 | 628 / 160 |
| Deltas, with a trained dictionary | 133 / 35 | 67 / 18 | 72 / 19 | 226 / 58 | 536 / 137 |
| Plain deltas, under zstd | 83 / 23 | 36 / 9 | 45 / 8 | 138 / 35 | 322 / 86 |

The protocol's model is safe in all 24.6 million states of one partition, two pieces and one wiped disk, and fails with any one of 14 rules broken.

## Ideas on top of the winner

The code is in [experiments/data-path](../experiments/data-path).

| Idea | Nodes' CPU | Why it lost |
| --- | --- | --- |
| Recorders send deltas, under zstd | +3% | The node rebuilds an event to hash it, and again to encode it. |
| Each record is compressed alone, so that one twin is expanded | +5% | The same, and 168 bytes on the wire in place of 122 |
| xxh3 for every hash | -2% | All hashing is only 5%. |
| A first block is its draft under S2 | -1% | Twice the bytes, and a merge is still owed. |
| The last three together, so that nodes never expand, hash or encode | -14%; on JSON -22% | Three to five times the bytes at rest, and nothing is checked. |
| ... with the log on two nodes, and rounds of 150 ms | -31% | Flat out it still saved 0.9 million a second to the peer's 1.9. |
| S2 for packs | -4% | 30% more bytes |
| The log on two nodes | -5% | Recorders compress twice, and wait for the slower node. |
| Followers open a room for every `Head` | Collapse | The sweeper's calls made that 61% of a node. |
| A slow lead is moved or spared, and small shipments go plain | 175,000 a second in place of 408,000 | Twins part when recorders disagree on the lead. The two changes weren't measured apart. |
