# The recorder's spool

## The problem

An append may cost the applying goroutine 500 ns and no allocation, must outlive SIGKILL, and must
never wait for the network, even to open a log. A server has 750 logs, one of which may be a thousand
times busier than the rest. All figures here are from a shared 32-core EPYC machine at a load average
of 15 to 80, so they are noisy and on the slow side.

## A system call, or a mapping

| 170-byte entry, hot cache (`experiments/spool-write`) | ns |
| --- | --- |
| `pwrite` for each entry | 830-860 |
| Copy into a shared mapping, with its checksum | 31 |

The call alone is over budget. Buffering in the process would be quick, but a kill loses the buffer,
and one lost tail makes a server's rooms refuse until someone seals them. So the spool is a mapping.
It is not fsynced: a power cut loses only what was never acknowledged, and each frame's checksum
covers its queue and offset, so stale bytes in a reused page can't pass for an entry.

The file grows by writing zeros and not by `ftruncate`, because a store into a hole on a full disk is
a SIGBUS in someone's server. `fallocate` would do too, but is Linux only.

## One log of segments, or a queue for each log

The first sketch was one sequence of reusable segments. It was dropped on paper, for three reasons.
A log that can't be sent yet (it is still being opened, or its repeats are being compared) either
blocks those behind it or has to be buffered again in memory. One slow log pins every segment that it
has an entry in. And a hot room's backlog stands in front of everyone else's next record.

So the file is a pool of 512-byte pages, and each log is a byte stream over the pages that it holds.
Any log can be read at any time, at its own pace, and the spool is the only buffer. Pages are reused
from a stack, so a healthy recorder keeps touching the same few. An idle log costs one page. A log
must leave an eighth of its own size free (dynamic thresholds, as in a switch's shared buffer), so when
the spool fills, the gap falls on the room that filled it.

## What was slow

`go test ./recorder -run xx -bench Append -cpu 4`, ns on the applying goroutine for `Append`:

| | One log | 750 logs |
| --- | --- | --- |
| First version, with a spool that only grew | 743 | 739 |
| With the benchmark paced, so that the spool drains | 827 | 548 |
| Reading outside the log's lock; one word fewer written | 240 | 466 |

We expected the encoding and the checksum to matter. They don't; cache misses do. The reader held the
log's lock while it walked from one frame's length to the next in lines that another core had just
written, a miss a frame. It now takes a view under the lock, copies a block, and finds the frames in
the copy. Append also wrote its position into the queue's head page, one more miss; the position is in
the entry anyway, so that word is now written only when a record is lost.

The budget is not met everywhere. With 40 recorders in one process, each appending 3,000 records a
second to logs that have long left the cache, a profile of the second version put an append at about
1.5 µs.

## Recovery

What a dead recorder left goes through the ordinary path: open, compare, ship. Nothing about chains
is kept in the spool, since the same records give the same chain.

The trap is fencing. Opening a log takes it from its writer, and a recovered spool must not take it
from a live successor on another machine. Successors raise an epoch's high bits, so recovery asks for
the dead run's epoch plus one, which succeeds only if nobody came after. A run that died before it got
any epoch asks "meekly", and is refused while the log has a live writer. Recovered logs are opened
under a session that never vouches, so they read as `unflushed` and not as complete.

Recorders that share a folder take turns at recovery. Otherwise three restarted `record` processes
race: one adopts all three spools, and another declares a gap over records that are about to arrive.

At first a recorder waited up to 30 s for its turn and then went on, so one that was frozen in recovery cost
the others both the wait and the gap. Holding back only the logs that the frozen one has would not have
helped, since after a restart those are exactly the logs that the others want. But an orphan's entries never
change, so it needs no exclusive owner. After a second a recorder maps it without the lock, and sends a log's
leftovers itself just before its own first record for that log. The two share the queue's words: whoever
decides where counted records go decides it for both, and a lender that wakes to find another's epoch there
gives way for a moment. The price is that a borrowed file keeps its disk space until the borrower closes.

The first version passed its tests on a fake clock, and lost records at once with real processes: three `record`s on one
folder, killed 184 times and frozen now and then, while nodes were paused, left gaps in 8 of 12 logs. We found two ways
to get there. Without the turn, an adopter that had locked a spool but not yet renamed it passed for its living
owner; now a spool is renamed under a shared lock first. And a lender that gave way deleted the queue, which the
borrower, killed next, had not sent; now it only pauses. The same script then lost nothing. Waking the lender at each
millisecond of the borrower's work also showed that its claim can fall between a close and the next open, which
then took the log for unclosed and left a needless gap.

## What the fault tests found

`TestRandomFaults` passed its first 40 seeds, and found the first and third faults below with more
(`-schedules 1500`). The others took real processes: a script that kills three `record` processes 150 to
400 times in 25 s, while nodes are killed and paused.

| Fault | Cause | Now |
| --- | --- | --- |
| A gap over records that were in a spool | Spools were ordered by the clock | By a serial number taken from the folder |
| A live `record` was fenced | "Alive" meant a recent vouch, which a new process lacks and a killed one still has | The node pokes the writer |
| A 2 s stall, or a hang | A run that was freed during a round waited for the next wake-up | The pump wakes itself |
| A killed process's spool was passed over, and later superseded | Its lock outlived it | The mapping has a descriptor of its own |

We blamed the last one on late calls from dead recorders, and then on the order in which a dying process
drops its locks. But `flock` belongs to the open file, a mapping keeps that open, and this kernel tears
memory down after `wait` has returned: the file was still locked after 492 of 492 kills, and after 0 of
559 once the mapping had its own descriptor.

## A dead recorder's last call

A call to open a log can wait in a paused node's socket while its recorder is killed. The successor picks
an epoch of the same generation, so half the time the late call outranked it, and the successor dropped what it
had not yet saved. There are now two defences.

| | Cures | Leaves |
| --- | --- | --- |
| The node looks before it claims, and refuses an epoch that is higher only by its random bits | The late call, also over a log that is idle or closed by then | A node that is paused between its look and its claim |
| A fenced run opens again, and gets the log if no later run has written or closed, and the last one's session is dead | Any claim that came to nothing | 1.5 s to learn that the session is dead. Until the writer's next record or close, the log reads as `unflushed` |

Refusing in each node's store would have needed no extra round, but the paused node is the very one that
hasn't heard of the successor, and repair would spread its claim. The look's cost was lost in the noise: opening
60,000 new logs took 3.2 s before and 3.3 s after, and three nodes 13.3 and 11.7 CPU-seconds.

Two real writers can't fence each other for ever, since the fenced one yields to any that is alive or has written.
If the other writes between the look and the claim, the returned base lies in its run, and the fenced one gives
up without declaring it. Readers count no vouch for a run that has declared no base.
