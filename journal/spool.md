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

## A disk that is full or frozen

The spool above was a mapped file. We had thought that writing real zeros ruled out a SIGBUS, but on a copy-on-write file
system every store into a clean page needs a new block. And on a frozen one the store waits in a page fault. Go takes that
thread for running, so the next collection waits for it with the world stopped. `recorder/disk_test.go` shows both on a btrfs in a file.

`experiments/spool-disk/run.sh` has five ways: 170-byte entries in bursts of 100, a collection every 100 ms, and a freeze of 2 s.
The first four only copy into a ring, so they lack the last one's checksum, pages and locks.

| Way | An append | Full disk | Frozen: the worst burst | Frozen: a bystander's worst pause | A kill | A new container |
| --- | --- | --- | --- | --- | --- | --- |
| Mapped file | 26 ns | SIGBUS | 1.9 s | 1.9 s | Keeps all | Keeps all |
| ... with `SetPanicOnFault` | 38 ns | All records lost, 1.8 ms each at worst | 1.9 s | 1.9 s | Keeps all | Keeps all |
| ... and stored by another goroutine, waited for up to 20 ms | 1,100 ns | The same | 1.9 s | 1.9 s | Keeps all | Keeps all |
| `pwrite` by another goroutine, waited for up to 20 ms | 9,800 ns | All records lost | 21 ms, and records lost | 7 ms | Keeps all | Keeps all |
| **Shared memory, mirrored by `pwrite`** | 153 ns | Nothing lost | 0.3 ms | 3 ms | Keeps all | Loses the last 10 ms |

The last two columns were tried only for the first and last ways, and follow from the page cache for the others.
Catching faults can't be kept off the caller: whichever goroutine touches the mapping stops all of them. Only a system call gives up its processor.

No way has everything. To outlive its container an entry must be in the page cache before `Append` returns, so `Append` must wait for the file system.
We gave that up, since the loss ends in a refusal and a stall is someone's outage. `Leftover.Whole` tells the recorder when it may have happened.

`Close` still waited for a frozen disk, whatever its context said. It now leaves the file to a goroutine, a second after the context ends: with no such wait
an ended context would return with the spool still locked, and a recorder opened next would pass it over.

### Starting on a frozen disk

`Open` still waited for the thaw, since the file's name was all that led a successor to the segment. But Linux lists segments, and each has its file's path in its label.
So after a second `Open` goes on, and a successor makes the empty file that a dead owner never got. From there recovery is as on a full disk.

| Trouble | Way out |
| --- | --- |
| Reading labels means attaching, and 400 recorders that start would each attach to all the others | A segment with no file has the permission to execute, which System V ignores and lists |
| A process that waits on a frozen disk can't die, so its segment is in use until the thaw | The successor looks only once its own file is made, and then waits half a second for the owner to let go |
| The file's serial comes from the folder | Until the disk answers, the time stands in |
| Sending before the thaw could jump over records in a spool that can't be adopted yet | The pump waits. Its full queue then held `Flush` past its context, which is mended. |

`TestTheHostStartsAndIsKilledOnAFrozenDisk` starts a server on a frozen btrfs, kills it after 20,000 records, and starts the next before the thaw. All are saved.
macOS can't list its segments, so there `Open` waits as before.

### Is a new container a kill?

No: it also destroys the memory, as a power cut does. Take an `Append` that returns while the volume is frozen. The record is then nowhere but in the container's memory, and if that goes, the volume and the nodes
are just as if it had never been given. So "never waits for the disk" and "outlives the container" can't both hold, and waiting only while the disk is quick costs 9,800 ns an append (above).
What can hold is that the loss is never hidden. A spool without its segment that its owner didn't close is not `Whole`, so its logs stay `unflushed`.

### macOS

It has still never run. It passes `go vet` for arm64, and I read it again against what I know of `shm_open(2)`, without the manual at hand: the name has 28 of at most 31 bytes, the size is set only once and is a whole number of 16 KiB pages,
and the descriptor is closed once it is mapped. It traps into the kernel directly, which Apple doesn't promise to keep working. If that fails, the spool uses its own memory and says so.

### Which shared memory

| | For | Against |
| --- | --- | --- |
| A file in `/dev/shm` | Easy to see and to mount | 64 MB in a container, shared with the host, and a SIGBUS for either when it is full |
| A `memfd` that a helper process holds | No names to clean up | A library that forks, and a stop of the process group kills both |
| **System V** | No mount and no size but the memory's. A pod's containers share it. | 4,096 segments, so abandoned ones must be removed |

Only the last was built. macOS allows System V 4 MB by default, so there it is `shm_open`. That code is compiled and vetted, but has never run. If it fails, the spool uses its own memory and says so.

Memory can't hold the whole limit of 1 GiB, since it is charged to the host and can't be reclaimed. So the spiller moves a backlog beyond 32 MiB to the file. Pages
name their own stream and index, so recovery needs no table: it takes each page from memory, or else a moved copy, or else a mirrored one. A file of version 1 is the same with no segment.

The segment's token was first in the file's header. Then a `record` that was killed on a full disk couldn't start again to send its spool, since the disk took
a new file but not its first page. So the token is in the file's name, and the header is mirrored like any other page.

### Real kills

`splitpoint record` took 100,000 lines while its three nodes were paused, and was killed at once. Then a second one sent the spool.

| | Shared memory in use | Records saved |
| --- | --- | --- |
| A sound disk | 10 MiB | All |
| ... with 300,000 lines of 1 KB | 33 MiB | All |
| ... in an IPC namespace that died with it | 10 MiB | All: the file had caught up in the milliseconds before the kill |
| A frozen btrfs, with lines of 1 KB | 109 MiB | All |
| A full btrfs, with lines of 1 KB, still full for the second | 109 MiB | All |
| A spool of the released program | | All |

### What it costs

`go test ./recorder -run xx -bench Append/event -cpu 4`, two runs each, at a load average of 11. The benchmark keeps 48 MiB waiting, so pages are moved and read back all the time.

| | One log, ns | 750 logs, ns | 750 logs, CPU ns a record |
| --- | --- | --- | --- |
| Mapped file | 354-364 | 554-589 | 2,710-2,970 |
| Shared memory, mirrored every 10 ms | 457-460 | 646-688 | 3,330-3,750 |
| ... pausing nine times as long as a pass took, up to 50 ms (kept) | 457-471 | 673-683 | 3,200-3,410 |
| ... and with 64 MiB in memory, so that nothing is moved | 385-410 | 613-659 | 2,950-2,990 |

None allocates. So an append is about 100 ns dearer with a backlog, and 45 ns without. We kept 32 MiB, since the larger figure suits only the benchmark and doubles what an outage costs the host.
The mirror's price is its grain: one entry dirties a 4 KiB block, and 750 logs' blocks are scattered.
