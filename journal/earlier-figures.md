# Figures of earlier releases

These were the manual's figures, with every run and condition, until it was shortened. `docs/performance.md` has today's.

Each figure is the latest that was measured, on release 34e9928 or the commit that it names. [benchmarks.md](../docs/benchmarks.md) says how they are taken. [Since that release](cost-of-the-fixes.md#all-the-fixes-together) a split in a big room takes about a quarter longer, and `agree` there over twice as long.

## Verdicts

**A cold `bisect` names the split in a room of 400 million events in 165 to 230 ms at the 99th percentile**, while the cluster takes 250,000 events a second in 60,000 rooms with a node dead or paused. All nine runs met every target of the table. The first release took 115 to 160 ms, with the room in its nodes' memory.

This ran on separate AMD EPYC virtual machines of 8 cores, with round trips of about 3 ms: three nodes, a sweeper, three senders, and one for the room and the debugger. The machines' speeds differ by up to a factor of two, and their network is tunnelled. The nodes read the room from disk, and had about a tenth of it cached. They and the senders ran 5cf0b51. The debugger was that of 2740daa for the first column, and of db2b5e0 for the others.

```sh
splitpoint bench room big --cluster C --events 400000000 --live 3h --truth big.json
splitpoint bench load --cluster C --rate 1000000 --small --replicas 3,4,5 --shards 3 --shard S    # on each sender
splitpoint bench verdicts --cluster C --truth big.json --kinds ranges --reducers go --max-time 0 --seed N
```

The room went through the recorder in 17 minutes: three replicas, three copies, 3,000 origins, a state of 111 MB, six partitions and 54 faults. It then went on at 700 events a second. Each query is a new process, timed whole and checked against the planted truth. About four in five end in a split.

For the last column, the sweeper was restarted with a reducer of another name and the same rules. The debugger had that one too, and its runs followed each other from that moment.

| p99, in runs of 200 queries | A node killed | A node paused | Killed, and a new reducer | Target |
| --- | --- | --- | --- | --- |
| Wrong verdicts, needless refusals | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0 |
| Time to a split, ms | 165, 191, 187 | 181, 194, 220 | 230, 206, 227 | 250 |
| ... p50 | 92, 113, 103 | 93, 92, 102 | 106, 121, 129 | |
| ... the worst | 225, 234, 192 | 184, 240, 232 | 323, 208, 295 | |
| Time to `agree` at a live end, ms (the worst of 3 to 8) | 227, 325, 271 | 262, 469, 324 | 520, 176, 286 | 1,500 |
| Events replayed for a split | 764, 556, 638 | 866, 560, 784 | 612, 576, 686 | 2,000 |
| MB read for a split | 2.4, 2.4, 2.2 | 2.4, 2.0, 2.1 | 2.1, 2.7, 2.5 | 8 |

- **The slowest splits have an `--until`**, and pass over up to 8,192 events from the sweeper's last snapshot. One query of 4,600 had its `--until` inside a partition, and took 3 s.
- **The most replays are for an `earlier` refusal at a live end**, which must rule out a new split on busy keys that differ for good. One took up to 510 ms, and 7,500 replays while the sweeper was starting.
- **A new reducer sweeps nothing again.** A sweeper that starts has to open all 60,000 rooms, and keeps the busy ones ahead meanwhile.

[The journal](big-room.md) has every run.

On `bench --events 20000000` at da127b9c, in three runs each in turn, a split took 73 to 90 ms at the median and 2.1 to 2.9 s at the 99th percentile. Release cfadaba took 71 to 100 ms and 1.9 to 3.6 s, and swept that room for a third of the CPU. The first version's p99 was 0.14 s.

### Sizes and hard cases

Closed rooms on a local cluster of three nodes with their data in memory, on one 32-core machine that other work kept fully busy. So times are high, by up to half. The columns are p50 / p99, of the queries that end in a split. No verdict was wrong.

| Room | Queries | ms | Events replayed | MB read |
| --- | --- | --- | --- | --- |
| 20 million events, at f8015fe on an idle machine; the median of three runs of `bench --events 20000000` | 200 | 69 / **2,190** | 467 / **294,677** | 1.4 / **9.4** |
| ... with a random `--until` away from its partitions; not checked against the truth | 150 | 86 / 181 | 599 / 1,133 | 1.3 / 2.6 |
| One key that takes every write, 4 million | 60 | 109 / 682 | 124 / 90,296 | 0.8 / 2.9 |
| A fault inside a one-hour partition, with no bound in it | 2 | 250 | 85 | 0.7 |
| ... with `--until` in it | 1 | **Over 30,000** | | |
| A million splits | 1 | **15,800** | 562 | 134 |

- **An `--until` inside a partition misses the targets.** The 20-million room spends 4% of its time in partitions of two to five minutes, and its slowest queries end where those lie. The 400-million room spends 0.2% there.
- **So does a room with very many unhealed splits**, since every query loads them all.
- Another reducer uses the same marks. With `docs/examples/kv.py` as `--reducer-cmd`, three queries took 0.4 to 0.6 s and at most 633 replays.
- At a live end a query also replays what the sweeper has yet to pass.

[The journal](verdict-cost.md) says why, and what might mend each.

### Limits

`splitpoint bench limits` with `GOMAXPROCS=2`, on that machine: unswept, and the worse of the healthy and the faulty room. All are within the caps of 10 s and 1,000 MB. `internal/lab/bench/hardroom.go` describes the rooms.

| Room | s | MB | Twice the size: s | MB |
| --- | --- | --- | --- | --- |
| 2,000 past replicas | 4.1 | 525 | 8.8 | 722 |
| 2 × 1,000 resyncs | 3.3 | 454 | 6.4 | 623 |
| 1,500 replicas of one event | 0.1 | 77 | 0.3 | 125 |
| Events of 30,000 keys | 7.4 | 768 | 14.5 | 1,564 |
| 200,000 origins | 0.8 | 412 | 1.7 | 677 |
| A million events after a lost one | 4.9 | 669 | 15.9 | 949 |
| ... after a skipped one | 2.8 | 680 | 6.4 | 706 |
| 2 million events | 5.8 | 703 | 10.6 | 710 |
| 500,000 holes | 3.9 | 770 | 6.4 | 786 |
| 10,000 gaps | 0.2 | 64 | 0.5 | 103 |

The lost event's room takes three times as long at twice the size. Its waiting records bring the heap near its budget, and collecting then takes a third of the CPU.

### Without the sweeper, and offline

An unswept query passes over **250,000 events a second**, on about 2.5 cores: 4 million took 16 s, and 37 CPU-s. A sweeper clears a backlog at about that pace, and took 31 minutes over the 400-million room. The target for an unswept query is two minutes.

These ran at 61e78f2, on the separate machines:

| On the 400-million room | Measured | Target | |
| --- | --- | --- | --- |
| Bisection alone (`--quick`), three sets of replicas | 20 or 21 probes, 495 to 520 replays, 0.4 to 0.6 s | 3,000 replays | Met |
| `export` over the network to disk (9.4 GB); two runs | 84 and 96 s, in 340 MB | 5 minutes and 1 GB, with the next | Met |
| `bisect --local` on that, with the cluster gone and the page cache dropped, not counting the check of every byte that each command now makes | 0.1 s in 73 MB | | |
| `--case` with `--html`; proving the case again | 0.35 s, 446 kB; 0.02 s | 5 MB | Met |

### What the sweeper costs

**A sweeper takes 4.5 to 6.5 cores at a million records a second**, two to three times what the first release does. That misses the target of a third of the live nodes' CPU.

These ran one after another on the same machines of 8 cores, under the load of the first table from two senders. Meanwhile `bisect` asked about 60 of the 600 busiest rooms, which are healthy and live, and all agreed.

| Every node up; one killed | f865c12 | The first release |
| --- | --- | --- |
| The sweeper's cores | 4.5; 5.5 | 2.0; 2.0 |
| ... of the live nodes' CPU | 53%; 88% | 26%; 37% |
| Its memory, GB | 2.7 | 2.2 |
| Time to `agree`, the median, ms | 179; 333 | 148; 151 |
| ... the worst | 657; 2,220 | 331; 438 |
| Most events replayed | 28,875; 92,529 | 1,537; 1,968 |

In the runs of the first table it took 5.3 cores with a node paused, and 6.5 with one killed. It lagged by 15 s, which is how often it visits a quiet room.

**Two kinds of split can be listed late.** A drift of a key that was long unused is traced back through the history, which held up the big room's sweep for about a minute each time. A split inside a one-hour partition is listed once the partition has healed and been compared, which took about 35 and 70 s in two runs.

## Against the baseline

`splitpoint bench --rooms 6000 --senders 40 --duration 5s --spools /dev/shm --dir /dev/shm`, alternately on the tag `baseline` and on commit 0b7f33e, on a 32-core virtual machine that ran nothing else. No verdict was wrong.

| | `baseline` | 0b7f33e |
| --- | --- | --- |
| Time to a split in 10 million events, p99, ms | 180, 176, 145 | 89, 90, 100 |
| ... p50 | 80, 77, 70 | 49, 51, 52 |
| ... events replayed, p99 | 617, 646, 634 | 772, 808, 780 |
| ... MB read, p99 | 2.8, 2.6, 2.5 | 3.6, 5.0, 4.2 |
| The slowest of 21 queries on small live rooms, ms | 70, 124, 165 | 49, 82, 58 |
| Records saved a second in 6,000 rooms, thousands | 786, 977, 1,167 | 1,600, 1,592, 1,596 |
| Acknowledgement p99, ms | 1,040, 582, 489 | 298, 287, 334 |
| Node CPU-s per million | 18.9, 14.8, 12.8 | 9.2, 9.4, 9.2 |
| Sweeper's CPU-s per million | 5.6, 4.7, 3.5 | 1.6, 1.4, 2.0 |
| Largest node, GB | 2.2, 2.1, 2.3 | 1.7, 1.7, 1.8 |

A query is quicker because it reads ahead, and so it reads more. The generator set the rate of records in most runs. Commit 0c4726d, which has later fixes to ranges that end inside a partition, took 90, 110 and 95 ms at the p99, alternately with 118, 85 and 80 for 0b7f33e.

## Capture

**Capture misses its targets for throughput, CPU, memory and restart, and meets the one for bytes.** Three nodes of four cores save about a million records a second, which is half of what NATS JetStream does and short of today's peak of 1.25 million. Three of eight cores hold that peak, also with one down, but are far more than half busy. The nodes store about a quarter of the peer's bytes. [sizing.md](../docs/sizing.md) says what the peak takes.

These are single runs at cdeead2 on separate virtual machines, as above, with 400 senders, 60,000 rooms of four replicas and a sweeper reading. Payloads have 20-200 bytes unless a row says otherwise. Both systems fsync a record on two machines before they acknowledge it, and keep three copies. The peer has no encryption, checks no chain and can't read one room back. [Benchmarks](../docs/benchmarks.md#on-several-machines) has the commands.

| The same three machines of four cores | Records a second | Node CPU-s per million | Acknowledgement p99 | Largest server |
| --- | --- | --- | --- | --- |
| Splitpoint, flat out for ten minutes, with a retention of five | 1,031,000 | 7.4 | 5.3 s | 2.5 GB |
| ... of which before expiry began | 1,155,000 | 6.5 | | 2.4 GB |
| ... and while it ran | 880,000 | 8.8 | | |
| ... offered 1.25 million, for 100 s | Not held: 950,000 at most | 9 or more | 46 s, and growing | 2.5 GB |
| ... offered 500,000 for 130 s, with a node dead for 30 | 499,000 | 14 before the kill | 3.1 s | 2.4 GB |
| The peer, flat out for 90 s | 2,140,000 | 2.2 | About 4 s | 15 GB |
| ... offered 1.25 million, for ten minutes | 1,250,000 | 3.5 | 0.91 s | 5.8 GB |
| Target | Twice the peer | Half the peer's | 150 ms at 1.25 million | 2 GB |

- Both ten-minute runs, and the one at 500,000, were read back whole.
- In all of Splitpoint's runs here saving was slow, so recorders sent most records [to two homes only](../docs/capture.md#sending). Flat out, repair made the third copy at most 160 s later, and had caught up once the read-back was over. Its CPU is counted.
- The peer didn't last ten minutes flat out. Its slowest server ran out of memory, at 16 GB, after 140 s. The other two went on at 2.5 million a second.
- Measured from outside, with the network's tunnel, the machines were 90% to 100% busy under Splitpoint flat out. Under the peer they were 79% to 98% busy flat out, and 88% to 93% at 1.25 million.
- The machines' speed varies from minute to minute. An earlier run of eight minutes on them gave 1,029,000, and they then held 800,000 with a p99 of about 2 s. Three other machines gave 967,000 without expiry, where the peer saved about 1,050,000 of 1.25 million offered.

| Three machines of eight cores, offered 1.25 million | Records a second | Node CPU-s per million | Machines busy | Acknowledgement p99 | Largest node |
| --- | --- | --- | --- | --- | --- |
| For four minutes, with a node dead for 40 s | 1,245,000 | 11.7 before the kill | 73% to 84%; up to 95% from outside | 1.6 s | 3.9 GB; the others 2.3 |
| With 48-byte payloads, for one minute | 1,250,000 | 9.0 | 55% to 68% | 115 ms | 1.7 GB |

Both were read back whole. In the first, the slowest machine fell behind, took under half of the records as packs, and got the rest from repair. It was the one that was killed. A record costs more here than flat out, since packs are smaller and runs shorter.

**After a kill** that node was `ready` in 8.7 s, and a node of four cores at 500,000 records a second in 35 s. The target is 5 s, which is met only [with cores to spare](#failures).

| Bytes at rest, a record a copy, with the index | Splitpoint | The peer | Target | |
| --- | --- | --- | --- | --- |
| 48-byte payloads | 11 | 47.6 | Half the peer's, and 20 at most | Met |
| Payloads of 20-200 bytes | 24; 35 on the node that kept missing packs | 91 | | |

The peer's bytes are from 6132160, with the same generator. [The journal](node-capacity.md) says where a node's time goes, and which designs might cut it.

### Failures

[The independent check](independent-check.md) runs `tools/faultcheck` beside `bench load --small --replicas 3,4,5 --rate 1000000` for 690 s, on machines of eight cores with a tunnelled network. Nodes are killed, paused and cut off, lose power singly and all at once, get slow, old and empty disks, and one is lost for good.

**The last run on each size passes**: nothing was lost or altered, no verdict was wrong or needlessly refused, and 691 million records read back with a node dead. An earlier run on three nodes, at 61e78f2, failed on two needless refusals, whose cause is fixed. Later releases were checked only [on one machine](independent-check.md#after-the-fixes), where three runs of seven failed on refusals or lateness.

| | Three nodes, at 51b6eb6 | Four nodes, at f95e55a | Target | |
| --- | --- | --- | --- | --- |
| Longest acknowledgement with one node faulty | 2.0 s | 0.7 s | 10 s | Met |
| ... killed, and paused. A calm second's longest is 100 ms, and at worst 441. | 288 and 327 ms | 371 and 396 ms | 100 ms above normal | Missed |
| ... of records sent after a power loss on all, with one disk emptied | 8.7 s | 0.5 s | 10 s | Met |
| ... beyond a cut of 12 s from all nodes, and 3 s of grace | 9.8 s | 4.8 s | 10 s | Met |
| ... without that grace | 10.6 s | 5.2 s | | |
| Slowest listing in `splits`; with a sweeper killed | 25; 14 s | 33 s, over an outage; 14 s | 30 s, outages aside | Met |
| From a restart until `ready`, after a kill or a power loss | 3.0 and 3.5 s | 2.7 and 3.8 s | 5 s | Met |
| ... after a power loss on all | 2.8 s | 9 to 14 s | 5 s | Missed on four |
| Refilling a disk that writes 215 or 241 MB/s | 58 to 99 MB/s | 64 to 118 MB/s | Half the disk's speed | Missed |
| Largest node: before the faults, and at the most | 1.6 and 2.6 GB | 1.6 and 2.3 GB | 2 GB | Missed |

**Three nodes have no margin for an outage at this load.** When a power loss on all came 27 s after a cut from all, at 326d3d3, [acknowledgements took 11.1 s](choosing-nodes.md#the-rehearsal-of-the-check). Four nodes took about 4 s there.

In [two separate runs](repair-under-load.md#refilling) under this load, an emptied node had its 92 or 93 MB back in 4.4 and 5.3 s, against a target of 5. A refill from peers that must read their disks ran at 58 and 71 MB/s.

### Overload

Past its capacity the cluster stays up and loses nothing, and records wait with the senders.

One room that `splitpoint sim` records flat out, at 1.1 million records a second, left the p99 of 4,800 other rooms at 88 ms. That is one run at 326d3d3, on three nodes of eight cores.

### The recorder

Three runs at 0b7f33e, on the machine of the comparison with the baseline. [The journal](recorder-cost.md) has others, on busier and slower machines.

| | Measured | Target | |
| --- | --- | --- | --- |
| `Log.Append`, one log (`go test ./recorder -bench Append`) | 324-365 ns, no allocation | 500 ns, none | Met |
| ... 750 logs | 453-586 ns, no allocation | | Missed in two of six |
| `record --cluster` on one core, on the lines of `sim --events 500000` | 281,000, 284,000, 274,000 lines/s | 300,000 | Missed |
| Heap with 750 logs: healthy, pushed back, cut off (before 64282ec) | 13, 32 and 65 MiB | Bounded | Met |

### More nodes

At c8ea1ec, on separate machines of six cores, each with 250,000 small records a second from 80 senders. No sweeper ran and no node failed. CPU is from `/proc`, and the machines' share includes the tunnel that carries their traffic.

| Nodes | Saved a second | CPU-s per million: node; machine | Of linear (80% wanted) | Acknowledgement p99 | Largest node |
| --- | --- | --- | --- | --- | --- |
| 3 | 750,000 | 7.1; 9.9 | | 90 ms | 1.2 GB |
| 12 | 3,000,000 | 7.2; 11.0 | 99%; 90% | 312 ms | 1.6 GB |
| 50 | 12,500,000 | 8.2; 13.5 | 87%; **73%** | 1,031 ms | 2.1 GB |

Fifty nodes ran once, for 130 s. Opening 2.4 million logs at once made waits of up to 14.7 s at the start, and only two of the 32 sending machines read their records back. [The journal](sharding.md#fifty-machines) has the rest.

## What would break at a hundred times the load

In the order in which they would break:

1. **Fan-out.** 40,000 senders to 500 nodes make packs of 19 records even a second apart, and a call costs a node's machine as much as a hundred. Each node would hold 40,000 connections. Split into clusters well before that.
2. **The sweepers' feed.** Every sweeper reads every node's list of changed rooms, six million in all.
3. **Repair.** With 500 disks and refills of days, some node is nearly always refilling. Each node also follows every other, and 4,096 partitions no longer spread evenly.
4. **Disks.** A week is 5 PB.
