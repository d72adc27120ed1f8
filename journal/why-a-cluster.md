# Why this is a cluster

A debugger could be a library that writes files beside each replica. Three things rule that out.

1. **The evidence must outlive the suspect.** A divergence is most likely just when a server crashes, rolls back or is replaced, which is when its own disk is least to be trusted.
   A log with a lost tail looks like a split, so an acknowledged record has to be on two other machines.
2. **A verdict needs all of a room's replicas**, which live on different servers. Finding a split that heals takes a look at every event, and that is only affordable as the events arrive, in one place.
3. **It doesn't fit on one machine.** 1.25 million records a second is 756 billion a week. At 20 bytes each that is 15 TB a copy, and ten times that is the goal. One node is also no node while it restarts.

The same code does run without a cluster: `--local` is one store in a folder, for tests and exported rooms.

## Why not an existing one

A replicated log such as NATS JetStream or Kafka puts many writers' messages in one order. That takes a leader, and an election when it dies.
We don't need the order: a log has one writer, and its records verify themselves. So the recorder writes straight to three nodes and waits for two, and a dead node costs no wait.
And a broker stores a sender's pack unopened, while a query needs one room out of 60,000, at any position. Regrouping by room is most of a node's work, and would have to be built on top anyway.

## Placement

Rooms hash to partitions, and each partition ranks the nodes by rendezvous hashing, taking each zone's best before any zone's second.
Nothing is stored or agreed but the list of nodes, and adding or draining a node changes at most one of a room's homes (tested for uneven zones too).

| Partitions | Fullest node over the mean, 12 nodes | 50 nodes | Distinct sets of homes, 50 nodes |
| --- | --- | --- | --- |
| 256 | 1.20 | 1.63 | 254 |
| 1,024 | 1.08 | 1.29 | 997 |
| **4,096** | 1.05 | 1.11 | 3,687 |

The fullest node sets the cluster's capacity, and 80% of linear allows 1.25, so it is 4,096. A partition's order takes 6 µs for 50 nodes, and is computed when first asked for, so a cold debugger pays for one.

My first worry was the last column: with thousands of sets, a pack for each set holds one record. Fixed groups of three nodes would give 17 sets.
But a sender with 750 logs touches every node in either scheme, so it sends 50 messages a flush at best, and messages are what cost ([transport.md](transport.md)).
Fixed groups save nothing there, refill a node from two peers instead of 49, and grow only in threes. They were not built.
