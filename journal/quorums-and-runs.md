# Quorums and runs

The fencing described here has been replaced: see [Runs without fences](runs-without-fences.md).

The starting design saves a record on any two nodes, going down the room's order as far as it must, and fences a majority of the room's homes when a log is opened.
Those two don't meet. A record saved on one home and one spare is invisible to the other two homes, so a reader of that majority would pass a short log for whole, and a new run would overwrite an acknowledged record.

The options here were weighed on paper, and the chosen one is held by the tests in `internal/node`. Figures are from a shared 32-core VM at a load average of 40 to 65.

## How far may a record spill?

| Option | Trouble |
| --- | --- |
| Anywhere, and readers ask all nodes but one | 50 calls for each of the sweeper's 3,000 visits a second, and two dead nodes anywhere refuse every room |
| Only to homes | Two homes down stops a room's capture |
| Anywhere, and the recorder's vouch lists each log's end | A cost for each of 300,000 logs, and no help once the recorder is dead |
| **To two spares, and readers ask all but one of the five** | Two more calls for each head on a large cluster |

With two writes and all but one read, "the head covers all that is acknowledged" needs no word from the recorder. That is what lets a vouch be one token for a whole session: it only has to say "all that I had accepted is saved".

When only most of the homes answer, opening goes ahead and the run is marked unfenced. Only such a run can be forked, so only there does a reader compare an old tail with the new records.
My first idea was to call a superseded tail a fork if two nodes hold it, since it may then have been acknowledged. Repair spoils that: it copies every tail to three nodes.

## Which tail is the log?

I first meant to give each position to the highest epoch that holds it. That is wrong:

```
run 1   1 ... 105        101-105 on node X only
run 2         101 - 103  other records, on node Y only; X was down
run 3               106  opened with Y down, so it continues run 1
```

By epoch the log is runs 1, 2, 1, 3, which is no chain. So each run declares its base, with the epoch that holds it, and a reader follows the bases back. That takes no reads, and `internal/lineage` is a pure function.
The same picture shows that run 3 would rest on records that only X holds, so opening first copies them to a second node.

Epochs carry 40 random bits, so two writers never share one, even after lost disks. Within a run, merging copies is then a union of intervals.

## Who runs the quorum?

A node does, for the recorder. The recorder lives in someone else's server and its credential can't read, but finding a log's tail means reading from the last checkpoint, perhaps from two nodes.
The recorder picks the epoch, though. If the coordinator did, one that woke from a pause would fence whoever held the log by then.

The price is that a restart's first guess is often too low, and takes a second round. One `record` of 100,000 logs took 4.4 s when they were new and 12.5 s to continue them. A server has 750.

### A fleet that starts at once

Opening 240,000 logs from 40 recorders, with three nodes on six shared cores, saved almost nothing for 40 to 50 s and cost each node 337 CPU-seconds. All calls ran together, so all passed the 8 s limit of a poll together, and were made again.
A coordinator now admits 4,096 logs at a time. A call that waits costs nothing when a hedge overtakes it. The same load then had its usual waits within three seconds, and the whole run cost a node 51 CPU-seconds.

## Forgetting runs

Each restart of a recorder added a run to each of its logs, and nothing removed one.

| Who decides that a run is spent? | Trouble |
| --- | --- |
| Each node, when it expires records | Spares hold claims and no records, so they never would. Homes expire at different moments, so repair would bring the runs back. An idle log's runs have nothing to expire. |
| **The opening, which writes it in its claim** | A log that is never opened again keeps what it has. But then it doesn't grow. |

The opening has a quorum's view anyway, and claims merge, so every node ends up with the same runs. It names none until the newest run's base is on two nodes: before that, a later opening could still choose another path.

## What a reader pays

`SPLITPOINT_CLUSTER=... go test ./internal/client -bench Cold` makes a new client for each sample, so the head includes three TLS handshakes, which are most of it. The read is of every replica's newest 1,024 records.

| p50 / p99 in ms, at a load average of 66 | Head | Mark | Read |
| --- | --- | --- | --- |
| Idle cluster, a small room | 6 / 20 | 0.7 / 6 | 0.9 / 6 |
| 100,000 records/s in 20,000 rooms, sweepers on | 13 / 50 | 3 / 21 | 3 / 35 |
| The same with a node paused | 16 / 76 | 4 / 62 | 3 / 35 |

A sweeper's visit is about 16 messages: a head, a mark and a put to each home, and three or four each of checkpoints and reads. At 950 visits a second the read handlers took 0.17 of a core on each node, before the transport's share, in a flat profile.
Asking two homes and hedging to the third would save two of the 16, and put a timer in the way of every query with a paused node. I left it.

## The codec

Messages are CBOR, from a library. A head of four logs with two runs each takes 18 µs to encode and decode (`go test ./internal/protocol -bench Head`), beside the 55 to 85 µs that any message costs a node.
Under load with the sweeper on, the codec was 9% of a node's CPU. A hand-written layout would save part of that for another parser to keep, so I didn't write one.

## A bug worth remembering

Trimming a span cut its records and then asked for the chain hash at the cut, which a later shortcut answered with the span's old hash. A test of two writers who send the same records failed in about half its runs, and the sweeper saw false `chain` errors. Trimming now lives once, in `block.Trim`.
