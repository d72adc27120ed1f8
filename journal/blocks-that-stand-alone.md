# Blocks that stand alone

**The problem.** A short record leaves out values that earlier ones gave. So the loss of every copy of one block [took later ones along](bugs/a-lost-short-record-takes-later-ones.md): for two periods, and for the whole retention where a period stayed short.

## Two designs

- **Spelled.** A draft is spelled out as it becomes a block.
- **Given its values.** It stays short, but where a span first meets a key the value before is written out. That hashes nothing, and needs no new format.

Both have to look back through earlier blocks, for each draft.

`bench day --scale 0.03 --duration 120s --seed 7`, one run each, on four cores that compilers used too. No run lost a record or gave a wrong answer.

| | Short | Given its values | Spelled |
| --- | --- | --- | --- |
| Small values: the nodes' µs a record | 17.5 | 23.7 | 20.1 |
| ... their cores for blocks | 0.13 | 0.28 | 0.29 |
| ... bytes a copy, unmerged | 21.1 | 21.9 | 18.1 |
| ... the sweeper's cores | 0.28 | 0.37 | 0.25 |
| JSON: the nodes' µs a record | 20.0 | 23.0 | 34.6 |
| ... their cores for blocks | 0.18 | 0.29 | 0.67 |
| ... bytes a copy, unmerged | 32.2 | 43.2 | 34.7 |
| ... the sweeper's cores | 0.42 | 0.48 | 0.48 |

A small day flatters both, since its drafts last a minute. At the peak they last a fifth of that, and each still looks back as far. `BenchmarkAStoreTakesTheDay` has such drafts:

| The store's µs a record; bytes | Short | Given its values | Spelled |
| --- | --- | --- | --- |
| Small values, at the peak for 24 s | 0.92 to 0.97; 18.8 | | 2.8 to 3.1; 16 to 17 |
| JSON, 20,000 a second for 240 s | 2.2, 2.4; 23.3 | 6.8, 7.3; 57.6 | Its unordered senders were refused. |

**A wrong guess.** I expected giving values to be cheap, since it hashes and encodes nothing. But the look back is most of either's cost.

## The choice

Three nodes of four cores are 70% busy at the peak with one down. Either design, always on, would put them past their cores, and turn the loss of three copies of a block into an overload each day. So:

- **A merge that leaves a period short gives each block its values.** That looks back once for thousands of records. It ends 126 of the 128 periods for which such records were exposed. In one busy room of four replicas, that merge took 0.39 to 0.54 µs a record for 0.27 to 0.29, and 2% more bytes.
- **A node spells its drafts out while packs take under a 16th of its cores.** That adds at most about a sixth of its cores. Given values would be cheaper on JSON, but a short merge can't take them out again, so they would stay for a week. It stops on a crowded disk, since only a draft's own bytes are booked.

## What is left

A draft is spelled from the blocks before it. So records rest on earlier ones for their first minute, and on a loaded node until their merge. Closing that takes [a cache of every log's values](sending-short-records.md), of gigabytes.

Most tests of nodes, and the fault simulation, keep drafts short as under load. `-idle` has the simulation spell them: 120 schedules of six families passed so.
