# The generator

## The problem

The headline benchmark needs one room of 400M events on three replicas, and the capture benchmark 60,000 rooms at once. Both need a truth that is exact for any range and set of replicas, with no second pass over the history.

## The design

- **The network is apart from the replicas.** It moves events of about 100 bytes that hold no payload: a payload is a function of the seed and the event's number, and each replica spells it again. That costs about 120 ns a record, and in return the replicas share nothing and a one-hour partition queues no payloads.
- **Causality is a clock over replicas, not origins.** Every origin is attached to one replica, so five counters say what a cut holds, however many thousand origins there are. The truth stores that clock for each fault, each healing event and a thousand points on each log. "Is it in range", "is it an ancestor" and "has it healed" are then comparisons.
- **A damaged key carries a shadow**: the value that it would have had. The split heals when the two meet. Healthy keys pay nothing.

## Speed

`go test ./internal/sim -bench .`, on a machine shared with other work (load 40 on 32 cores), one run each.

| Nanoseconds an event | One room: 10M events, 3 replicas, 2M keys, 5 cores | 60,000 rooms: 2M events, 4 replicas, one goroutine |
| --- | --- | --- |
| A Go map of cells, scratch space in each replica (`df5f5c2`) | 1,668 | 23,343 |
| A flat table, shared scratch space, keys loaded ahead (`044af1c`) | 1,094 | 16,027 |

I had guessed that the reducer would dominate. It is about 290 ns a record. The rest is cache misses: in the first version a fifth of the time went to the map's look-up alone. The flat table by itself did nothing for the big room (1,382 before, 1,396 after, in shorter runs on a quieter machine), since one miss still waited for the last. Loading the next 32 records' keys in a loop of their own, where the misses overlap, brought it to 1,034.

With many rooms each event wakes a cold room four times, once for each replica. Running a room ahead by one network delay would save most of that. I didn't: all of an event's records would then reach the recorders at once, which flatters the capture tier's batching.

## Mistakes that the tests caught

- The delays came from one stream of random numbers, so the history depended on how the steps were batched. `Run` and `Play` disagreed at record 31. Each replica now has its own stream.
- The truth placed a duplicate by its original, so it expected a split in ranges that end before the repeat. The oracle disagreed in eight scenarios. See [oracle.md](oracle.md).

## A truth that must hold for an hour

The verdict benchmark counted six misses that were its truth's.

- **Errors in a counter cancel between two replicas**: by an opposite one on the same replica, or the same one on the other. A shadow sees only the first. Each split now says by how much it miscounted, and `Expect` adds those up for each pair.
- **The truth is written when the room goes live**, and a later event could show a drift, or heal a register. Letting the judge accept either answer would have been looser, and rewriting the file would race with its reader. So just before the end an ordinary event touches each damaged key. After that none can change anything.

I then held the truth to the debugger on small rooms, where bounds lie close to faults. That found a third mistake: a bound just past a skip held the skipped event, though the replica was then only behind. And on one hot key, errors that cancel and part again within a window have no matching cut between them, so a short room now has fewer faults there.
`go test ./internal/bench -run TruthAgrees -truth.seeds 9 -truth.events 80000` then agreed on all 1,080 queries.

The 400M room's state is 110.8 MB, by a run of its events on one replica. Recording it was plain CPU: 6.5 µs a record on three nodes and 4.1 in the senders, of which the generator was a third.
