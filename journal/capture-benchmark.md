# The capture benchmark

Capture is to hold 1.25 million records a second on three nodes of four cores, and 3.5 million flat out. `bench load` couldn't show either on a machine of 32 cores: its recorders and generator take about 16 µs a record, which is 20 cores at the peak and 56 flat out. It had only the generator's payloads, which had already [misled one design](data-paths-that-lost.md). The flags are in [Benchmarks](../docs/benchmarks.md#load).

## Offering the load

| Option | Senders' µs a record | Outcome |
| --- | --- | --- |
| Real recorders | 15 | Kept for overloads and for the recorder's own cost |
| All packs made first, in a file, as the prototypes had it | Not measured | Ten minutes of the peak are 86 GB. It opened no logs, vouched for nothing and read nothing back. |
| Playing the same packs again | Not built | Nodes would drop them as repeats. |
| **A stock of packs in memory, filled up as it drains** | 1.8 while it lasts; 12 while packing | Chosen. A short run needs no packing, and a long one no more memory. |

These are single runs at a tenth of the peak or less, on a machine with four times more work than cores. Packing saves less than was hoped: generating, hashing and zstd all remain. So ten minutes of the peak may take 15 of the 20 spare cores, and each run says whether its packs ran out.

The sender speaks the protocol itself, since the uplink compresses as it sends. It has one shipment under way, which obeys the rule that a node gets a record only after the earlier ones are saved. A recorder obeys it log by log, and joins what has waited. So this sender is the worse of the two in a backlog. Flat out, 3.5 million a second needs answers within 27 ms.

Senders stop at the end of the same stretch of 8 rounds, and each stretch carries every log's digest. That is how all is read back, though packs are left over.

## Real payloads

The prototypes' texts had no reducer, so no sweeper could run. Now the generator still decides who applies which event when, and a product with a reducer says what the events are. One order for all replicas would have been simpler, and would have left the sweeper nothing concurrent to examine.

- The fleet's edits commute as they are.
- Keystrokes don't, so each replica's typist has paragraphs of its own. A trace's positions refer to the text that their author saw, so they are merged first. For `friendsforever` from [editing-traces](https://github.com/josephg/editing-traces) (Joseph Gentle and contributors, CC BY 4.0), that gives the trace's own final text: 21,362 bytes in 108 paragraphs.

The generator's rooms still begin empty, so a short run has more first writes, and smaller records, than a long one. Both systems get the same.

## What the first runs showed of the benchmark

- The read-back took a read that stops at 32 MB for a fault. Only real values are large enough to meet that.
- The peer's senders stayed with a paused server for 64 s. With pings every 250 ms the longest wait is 1.2 s.
- After a pause the peer's read-back came up short. It had asked a server where a stream ends, and the one that was resumed may not know. It now publishes a last message, and reads up to that.
- `compare` scaled the flags that it passed on, so the load was scaled twice.
