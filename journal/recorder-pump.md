# From the spool to the nodes

## The problem

One recorder has to serve 750 logs that each get a record every few hundred milliseconds, and also one
log that gets a million a second. A node may be sent a record only once the log's earlier ones are
saved, so that a hole on a node is always of saved records. Figures are from a shared 32-core machine
at a load average of 15 to 80.

## Rounds for the many, streams for the few

A goroutine for each busy log would read best, but in a round most logs have one record, and a
`record` process may hold 300,000 logs. So one goroutine takes the logs that have news through their next
step, in rounds, and packs them together. A log with a backlog of 256 KiB, or with repeats to compare,
gets a stream: a goroutine of its own, so that it delays nobody.

A stream has one run on the wire at a time, which keeps the rule above trivially true. Throughput then
comes from large runs (up to 6 MiB), and from overlapping the rest:

| One hot log, against a node that answers at once | Canonical records/s | Raw events/s |
| --- | --- | --- |
| Read, chain and compress on one goroutine | 800,000 | 460,000 |
| Chaining and compression as a second stage | 1,280,000 | 740,000 |
| And the spool read without its lock | 1,860,000 | 890,000 |

Raw events pay for canonical JSON in the first stage. `AppendRecord` skips that for records that are
canonical already, which is what `record` and the load generators have.

On three real nodes on the same machine, at a load average of 70 to 120, one hot log saved only 270,000
to 640,000 records a second, and a quiet log beside it waited 60 ms at the median and 160 ms at worst. We
suspected the disk, but nodes in memory did no better (650,000-665,000 against 632,000-644,000, with two cores a
node). Each node spent 1.7 µs on a record, and it reads, syncs, checks and files one run step after step. To overlap runs,
nodes would have to refuse one whose predecessor they lack, before it reaches their write-ahead log. That is not built: a node
handles one connection's packs in any order, and without the refusal a lost pack could leave a hole of records that no node has.

Packs are made for each node, not for each set of homes. With 50 nodes nearly every room has a
set of its own, which would mean three calls for each log; this way a round makes at most one call a node.
Nodes that get the same runs share one compressed pack, so three nodes cost one compression.

## The flush interval

`splitpoint bench load --small --rate 125000 --rooms 6000 --senders 40 --duration 5s --flush F`, one run
each, at an early commit of the store:

| Interval | Acknowledgement p50 / p99, ms | Nodes, CPU-s per million | Senders and generator |
| --- | --- | --- | --- |
| 25 ms | 21 / 59 | 20.9 | 17.9 |
| 50 ms | 35 / 65 | 17.3 | 14.7 |
| 100 ms | 62 / 116 | 15.3 | 12.5 |
| 200 ms | 113 / 211 | 10.2 | 10.0 |

We expected cost to fall with the number of packs. It falls far less, because most runs stay one record
long and the cost is in the run. The target is a p99 of 150 ms, which 100 ms meets with little room for a
busy disk, so the default is 75 ms. The interval is a least distance between batches and not a delay:
after a quiet spell a record leaves at once.

## Vouching

A vouch is for the whole session, so an idle log costs nothing. When a node issues a token, the pump
notes where each log with work left stands, and echoes the token once all have got there.

At first one log that couldn't be saved held up the vouch, and made all 600 of a server's rooms `unflushed`.
Now, after 300 ms, the token is echoed with the partitions that are behind. Partitions bound the message at
12 KB, where names would not, and an innocent room shares one with a given log 1 time in 4,096. Vouching to each
node only for its own logs was no option: on five nodes every node is a candidate for every room.

Leaving slow logs out is not enough, because a log that is always a second behind would be left out of every
vouch, where before it merely delayed them. So the same token is echoed again as partitions catch up with it.
Each echo is true by itself, and the node keeps the newest for each partition.

The reverse case needed care: a log that has failed on a conflict drops its later
records while the session goes on vouching, and would pass for a replica that is merely behind. So a failed
log is opened once more, under a session that never vouches.

## When to close

Closing a log says that it is complete. `record` therefore doesn't close after a bad line or a signal,
since the replica has applied something that wasn't captured. But "the saved one stays" should mean that
a rejected resend changes nothing, so a run that added nothing to a closed log closes it again.

Closing after a bad line was weighed again, since someone who pipes in a file expects a verdict. But the lines
after the bad one are never read, and a closed log that ends early passes for a replica that is only behind: a
split in the unread part would come back as `agree`. So the error says that the logs stay unclosed instead.

For the same reason a Go log that numbers its own records leaves a gap of one position after a run that
didn't close, unless it begins with `Restore`. Going straight on would hide a lost tail, and the lost
events would come back as a false `skipped`.

## `record` on one core

A million lines of 277 bytes under `taskset`, on a core whose sibling thread was busy:

| To | Lines a second |
| --- | --- |
| A cluster, at a load average of 24 | 270,000-350,000 |
| A cluster, at 70 to 120 | 160,000-280,000 |
| A folder, at 35 to 120 | 115,000-200,000 |

A folder misses the target of 300,000, since the same core also does a node's work. Packs for a folder are no
longer compressed, which was 18% of its time, and lines of 304 bytes then took 5.3-6.1 µs of CPU at a load average
of 95. What is left is flat: parsing 33%, encoding blocks 26%, the chain 8% (once on each side), the spool 9%.

| Tried | Share of the profile | |
| --- | --- | --- |
| Parse a time as it is, before mending its case | 3.6% to 2.4% | Kept |
| Find a string's end eight bytes at a time | JSON 19.2% to 18.3% | Dropped: not worth its trickiness |
| One array for all of a run's parents, and one for its changes | 5.4% to 5.1% | Dropped |

Later the parser stopped copying each token ([canonical-json.md](canonical-json.md)), and packs of small records got S2. Alternately, on a million lines of 304 bytes:

| Lines a second | Before | After |
| --- | --- | --- |
| To three nodes on four cores, at a load average of 31 | 307,000, 299,000, 295,000 | 374,000, 348,000, 404,000 |
| To three nodes on two cores, at 43 | 174,000, 229,000, 221,000 | 226,000, 257,000, 255,000 |
| To a folder in memory, at 31 | 282,000, 290,000 | 309,000, 301,000 |

## Many quiet logs

A record cost 12.6 µs of CPU here, and nothing stood out in the profile. [What a recorder costs](recorder-cost.md) has what came of that.

## Faulty nodes, on real machines

In the model one faulty node cost no wait, and on loopback 3 and 12 nodes agreed: the longest wait rose by at most 3 ms
on a kill or a pause. So did 50 nodes on five cores, in a later run; on three overloaded cores theirs had risen from 243 to 618 ms. Separate machines at a million records a second showed two things that neither had.

**With one home down, the other two are both needed.** Each hiccup of either was waited out, for up to the second after which
a node counted as stalled. The longest waits were 565 to 1,350 ms, against 145 to 165 in calm seconds. A shorter limit for all
would have had every recorder send more copies whenever it, or the whole cluster, paused. So lateness is judged within a shipment:
once a third of its calls are answered within 100 ms, the others are late at twice that time, or 60 ms. In the model a second
home's pause of 800 ms now adds under 100 ms, and a pause of all nodes makes no extra copy. Three nodes have no spare, and still wait.

**Nothing slowed the packs to the slowest node**, since the other two acknowledge. The limit of 32 MiB a node was meant for that, but
400 recorders make it 13 GB, and one node was found with 157,000 calls waiting. A limit on calls would also bite when all nodes are
slow, and lose third copies just when repair can't be afforded. So the limit is in time, and relative: a node is spared once it is 2 s plus twice
the usual time to save behind. The model's slow node then has under 40 packs queued, not 278. That queue was also a broken promise in waiting: when
another node died, records waited 43 s behind it.

Resuming as soon as the node had answered gave it a hole in every log every few seconds, and importing a peer's blocks is far cheaper for it than
taking packs. So a node that relapses within a minute rests for 20 s, unless a shipment needs it. None of this had run on separate machines when it was written.

Opening a log through a node that had just paused cost 200 ms more than usual, with two copies. The patience is now 60 ms, not 150. The new test then passed by luck, and
later failed 12 runs in 30: a new log waited for its opening, and again for its first records. A node that was slow to open a log is now doubted for those too.

## Opening many logs again

Continuing 60,000 existing logs with one `record` took 17 to 23 s, and three nodes 73 to 78 CPU-seconds. The nodes'
counters showed over 200,000 tail look-ups: eight batches slowed each other down, so each was hedged to every node.
The patience now grows with all the work in progress, which gave 14 s and 55 CPU-seconds (one run each, two cores
a node). A log still costs a checkpoint call and a read of its own, which could be batched.
