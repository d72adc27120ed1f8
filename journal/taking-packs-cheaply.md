# Taking packs cheaply

At full scale, `bench day` took three nodes 15 µs a record, and they fell behind: blocks were 35% of their CPU, packs 27% and the collector 11%.

## Bundles went first

[Bundles](one-home-opens.md) were off by default, but every poll, round of repair and draft paid for their rules. Beside shorter records they would save about $140 of CPU a month at list prices, and their blocks would cost $2,100 between zones.

A node now takes each section of an older recorder's bundle as a pack. That is always safe, since opening a section was already the answer to every doubt. An old node that has lodged for a new one opens those sections within 200 ms, when its call for blocks fails. Three things stay for mixed clusters: the map's switch, the method by which old coordinators put claims, and a restarted node's asking its peers to open what it led.

## Rounds of 250 ms

A log in a pack costs its names, a chain hash and five cache misses, however few records it brings. `flow.IntervalFor` lengthens a round only where both the fleet is large and the recorder busy, so that one `record` which imports a file, or a quiet server, is as quick as before. The time after which a node counts as late doesn't grow with it.

`bench day --scale 0.8 --warm-up 8s --duration 24s --patience 2s`, on 32 cores that ran nothing else, in turn. It offers a million records a second, and kills a node.

| Rounds | Saved a second | Nodes' µs a record | Acknowledgement p99, worst quarter | Largest node |
| --- | --- | --- | --- | --- |
| 75 ms | 870,000*, 819,000*, 967,000 | 11.4*, 11.4*, 10.1 | 23*, 9.5*, 1.4 s | 2.1*, 2.0*, 1.9 GB |
| 250 ms | all, three times | 9.3, 9.7, 9.7 | 1.2, 1.4, 1.1 s | 1.8 GB |

\* The host took one or two cores away. So the clean pair shows a gain of only 4%, though that decides whether the nodes keep up. **The goal of 500 ms is missed at this load**, where the nodes are nearly full. The cause wasn't traced. With room to spare it holds: `bench load --senders 100 --rooms 2000 --rate 55000 --sweepers 0`, through real recorders, had a p99 of 265 ms, and 467 ms at most.

In those runs the nodes spent 40% on checking and drafting packs, 28% on blocks, 6% on the recorders' sockets, 5% on the index's compactions, 5% for the sweeper, 4% on openings and 3% on the collector.

## One store, stage by stage

A small day has long drafts and fits the caches, and so misleads. `BenchmarkAStoreTakesTheDay` gives one store the packs of 60,000 rooms instead:

```sh
go test ./internal/lab/bench -run '^$' -bench TakesTheDay -benchtime 1x -day.packs /dev/shm/packs -day.profile cpu.pprof
```

The first run makes the packs, so time the second. On four cores of a busy machine the total varied from 1.6 to 1.9 µs a record, which is more than any change below. So each stage is scaled by the time that zstd took in the same profile. These are nanoseconds a record on one node, from one or two profiles each.

| Stage | Before | After | Floor in these formats, estimated | What sets it |
| --- | --- | --- | --- | --- |
| Expanding | 277 | 277 | 277 | 300 bytes at 1.1 GB/s |
| Reading the heads | 45 | 50 | 25 | A dozen varints |
| Checking | 290 to 313 | 259 to 283 | 150 | 2.3 blocks of SHA-256 at 45 ns, and a fingerprint |
| Drafting | 300 to 330 | 290 to 300 | 150 | Four misses, and 90 bytes to cold memory |
| Making blocks | 555 | 535 | 300 | Finding and matching the slots of three texts an event |
| Log, index, collector | 170 | 170 | 100 | |
| All | 1,690 | 1,610 | 1,000 | |

| Change | Gain by itself |
| --- | --- |
| A link hashes a block that is padded in place | 105 ns to 60 in a loop; about 25 in the store. Recorders and readers gain too. |
| A body's fingerprint in one call | 10 |
| The memo's answer tells a record's size on the tape, in place of a second search | 20 |
| Parsing in place, and a name's end found in one word | 10 to 20, near the noise |

**So the store alone takes about 4.8 µs over three nodes, and its floor is 3.** Six in all is out of reach by tuning: no function but zstd's has 7% of the profile. On JSON values a node takes 8.5 µs, of which expanding is 39%, making blocks 33% and SHA-256 9%. Both need records that carry less.

### What lost

- **Drafts twice as long.** I expected the fixed cost of a block to matter. Memory ended them at 154 records for 120, with no gain in CPU, and a restart would replay more. A record took 19 bytes at rest for 21.
- **Profile-guided compilation.** In one run it was no quicker, and something escaped to the heap: 197 bytes a record for 17. The build took 85 s.
- **Not tried:** two streams of SHA-256 at once, which takes assembly, for perhaps 70 ns; and one table for the memo and the drafts' models, for perhaps 50.
