# Shard by room, or by server

## The problem

A sender has about 3,125 records a second, at today's load and at ten times it. Sharded by room, a flush is cut into a pack for each node, so packs shrink as the cluster grows: 234 records on 3 nodes, 58 on 12, and 14 on 50. A message costs a node some 55 µs whatever its size ([transport.md](transport.md)).

Sharded by server, a sender keeps to three nodes and its packs stay large. Those nodes pass the records on to their rooms' homes later, in large packs again.

## Both, on one node

[experiments/sharding](../experiments/sharding) drives one node as it would be driven in a cluster of each size: as many connections, and packs of that size, at 150,000 records a second for 15 s. Both sides use the real wire, pack, log and store code, and end with everything in blocks. Six set-ups ran at once on separate cores of an otherwise idle 32-core EPYC virtual machine, three times, at commit 78d8512.

| Nodes | Design | Flush | Records a pack | Node µs a record, three runs | Of linear |
| --- | --- | --- | --- | --- | --- |
| 3 | by room | 75 ms | 234 | 6.09, 6.29, 6.36 | 100% |
| 12 | by room | 75 ms | 58 | 7.52, 7.97, 8.18 | 79% |
| 50 | by room | 75 ms | 14 | 11.11, 11.94, 12.10 | 53% |
| 50 | **by room** | **125 ms** | 23 | 9.46, 10.13, 10.55 | **62%** |
| 50 | by room | 500 ms | 93 | 6.87, 7.34, 7.41 | 86% |
| 50 | by server | 75 ms | 234 | 7.84, 8.40, 8.44 | 75% |

Each extra message costs about 85 µs here, since a small pack also expands less efficiently and shares its fsync with fewer records.

**By server is cheaper on 50 nodes, by 17%.** I had expected the second pass to eat the gain. It adds only a third, because storing a record by room costs much more than logging, checking and packing it again. Neither design reaches 80% of linear within an acknowledgement of 150 ms.

## Why by room stays

- By server costs that third in every cluster, and by room is cheaper up to about 12 nodes and somewhat beyond.
- It logs every record twice. The log is already three quarters of what a node writes.
- A room's newest records would lie on its senders' nodes, up to 15 of them. A verdict would have to ask those too, and fencing would need a quorum there. The experiment pays for none of that, nor for agreeing on which of three nodes forwards.

What was built instead is a flush interval that grows with the cluster: at first 125 ms on more than six nodes, and now [by the number of recorders](#twelve-machines).

The next step, not built, is to limit the fan-out: cells of about 12 nodes, each with its own rooms and servers. Separate clusters do that today, where rooms can be kept to a group of servers.

## Real clusters on one machine

`bench/pinned.sh` with `NODES` at 3, 12 and 50, two cores a node from a pool of 24, and no sweeper. One machine can't load 50 nodes, so the whole cluster gets 150,000 records a second from 48 senders. One run each, at aa47d02.

| Nodes | Node CPU-s per million | Acknowledgement p50 / p99 | Records a second on each node |
| --- | --- | --- | --- |
| 3 | 14.5 | 45 / 85 ms | 150,000 |
| 12 | 32.1 | 72 / 135 ms | 37,500 |
| 50 | 75.9 | 83 / 265 ms | 9,000 |

These overstate the cost: a nearly idle node wakes up and fsyncs for each pack, and its fixed work is spread over few records. They do show that 50 nodes work, and they found a fault that the one-node experiment couldn't.

The first 50-node run collapsed, saving 88,000 of 200,000 records a second at 216 CPU-s per million. Repair gave each peer a thirtieth of a core and at least two rounds a second, so its cost grew with the square of the cluster. The peers now share one budget. The runs above also have the longer flush, a lower rate and two threads a node instead of 32, so the gain is not that change's alone.

## Twelve machines

Each node had a virtual machine of four cores, and 250,000 small records a second from 80 senders in 12,000 rooms: a fiftieth of ten times today's load. Eight other machines sent. No sweeper ran.
The same twelve machines served first as four clusters of three, and then as one of twelve. Each row is one run, from about a minute after its start. "Machine" is all CPU time inside the virtual machine, which includes the tunnel that carries its traffic.

| Nodes | Code | Rounds, ms | Packs a second on a node | CPU-s per million: node; machine | Acknowledgement p50 / p99, ms |
| --- | --- | --- | --- | --- | --- |
| 3 | c6291c5 | 75 | 3,200 | 6.7; 9.3 | 53 / 93 |
| 12 | c6291c5 | 120 | 4,400, held back | 8.6; 13.5 | 514 / 1,343 |
| 12 | Longer rounds, fewer vouches | 180 | 4,400, held back | 8.7; 13.6 | 537 / 1,401 |
| 12 | And a spare must beat the median node | 299 | 3,500 | 8.3; 13.0 | 302 / 956 |
| 12 | And homes get a second's grace (65767b8) | 299 | 3,300 | 7.4; 11.3 | 205 / 1,007 |

Every run saved its 3 million records a second. The first two of twelve did so with the machines full, so their CPU is a ceiling and not a cost. The last is 90% of linear by the nodes' own CPU, and 82% by the machines'. It sent 96% of the copies and left the rest to repair, since
one or two of the slowest machines fell behind now and then.

The one-node experiment had missed three things.

- **Vouches.** Each recorder vouches to each node, and repeated a vouch as its late logs caught up. Once saving took over 0.3 s, a node got 1,774 vouches a second in place of 480. The patience is now four rounds, and tokens are up to 4 s apart.
- **Spills.** With twelve nodes, some spare is nearly always four times as quick as two homes for a moment. One node held records of 22,700 of the 24,000 rooms that it was a spare for, all of which had to be compared and handed off. That went on at 70% of the load, so it was no mere overload. With the last two changes it held 2,800.
- **A call's cost.** On these machines the tunnel spent about as much CPU as the node. I had guessed that longer rounds alone would do, and they changed nothing while the spills went on.

The benchmark opens all its logs in the first seconds of the full load, which takes the nodes about 15 s, with waits of up to 13 s. I suspected hedged openings, since three in four `open` calls failed. But those are cancelled while they wait for their turn, and the bytes of claims showed no opening done twice.

## Fifty machines

At c8ea1ec, with the same load for each node, on machines of six cores, and 32 of eight cores to send. Fifty nodes ran once, for 130 s. Then 24 of the same machines served as eight clusters of three, and 24 as two of twelve, for 85 s.

| Nodes | Senders | Saved a second | CPU-s per million: node; machine | Of linear | Acknowledgement p50 / p99 / worst, ms | Largest node |
| --- | --- | --- | --- | --- | --- | --- |
| 3, eight times | 240 each | 750,000 each | 7.1; 9.9 | | 51 / 90 / 431 | 1,199 MiB |
| 12, twice | 960 each | 3,000,000 each | 7.2; 11.0 | 99%; 90% | 165 / 312 / 685 | 1,499 MiB |
| 50 | 4,000 | 12,500,000 | 8.2; 13.5 | 87%; 73% | 537 / 1,031 / 1,815 | 2,036 MiB |

The figures are of seconds 40 to 78, and for fifty nodes 60 to 130. Three of the fifty nodes' samples weren't collected, and their CPU is taken to be the others' mean. The percentiles are each second's, at the median.

- **By the nodes' own CPU the target of 80% is met, and by the whole machines' it is missed at fifty.** What lies outside the process went from 0.7 cores a node to 1.3. That is mostly the tunnel, whose cost grows with calls and with peers.
- The host's own measure of the machines gives only a median over all 98 that were up, the senders and 16 unrelated ones among them: 79% busy with fifty nodes, and 66% with the small clusters. That agrees in kind, and is no figure for the nodes.
- **The price is a second's wait.** Rounds are that far apart with 4,000 recorders, which is what keeps a pack at 190 records.
- Opening 2.4 million logs at once made waits of up to 14.7 s at the start, and one sender was still 9 s behind after 40 s. On twelve nodes the worst was 6.3 s, and on three 2.7.
- The machines were given up during the read-back. Two of the 32 senders had finished theirs, with all 108 million records as sent. The smaller clusters weren't read back.
- No sweeper ran, no node failed, and the payloads were small.
