# An incident spares the service

An incident brings gaps, exports, many debuggers, and sometimes a room that floods. Each hurt rooms that had nothing to do with it.

The figures are single runs on three nodes as processes, in network namespaces with `tc tbf` for thin links. The machine's 32 cores had a load of 120 to 430, so bytes and memory can be compared, and times hardly.

## Gaps

One server's spool overflowed, and 600 rooms of 33 events a second each got a gap. A sweeper on one core also had 300 whole rooms, with a split planted each second.

| Rule | The sweeper's core | Memory | Longest wait for a split |
| --- | --- | --- | --- |
| None | 90%, to the end | 2.2 GB | 43 s |
| Patience of 256 events at a gap, and lanes end also in a visit of one round | 80 to 90% for a minute, then 24% | 2.2 GB | 23 s |
| Patience of 64, and a room is opened as soon as more steps wait on a gap | 66% for 15 s, then 20% | 1.1 GB | Under 30 s |

Three things kept every step after a gap waiting for a match:

- The gap's events are holes, and a pass gave a hole 16,384 events to fill. These never do.
- The lane that ends at the gap was never ended. A pass spared its lanes when all were idle, which they are after each visit that takes one round. Shortening the patience alone therefore mended only one of three test rooms. A closed or silent log had the same fault, and shares the rule once 1,024 steps wait.
- A visit that only follows the logs decides nothing, and opened the room only once the steps had doubled.

Patience decides only the cost: a wrong guess sends the pass back. Ending a closed log's lane however few steps waited made one specimen's listing lack a drift that the verdict named (`late_with_none-all_migrate_one_snapshot-31000556`). So for logs that began late, when a lane ends can still cost a listing a split. The cause isn't traced.

A pass that had gone back also kept its old count of saved work, so it saved nothing, and went back again at its next opening.

A sweeper-wide budget for listings was considered, and not built: it leaves the memory growing.

## A thin link

A read asked a second node after 10 ms, which is before a first can have read 8 MB. Three replies then shared the link, and each passed the call's 30 s.

The nodes race only for a reply's first byte. The losers are cancelled, and asked again if the winner brings nothing for a second. The 30 s count from the last byte. A longer wait before the second call would have done for exports, but would cost every question that wait on a paused node. The price is a second where a node pauses in the middle of a long reply.

An export reads in replies of 2 MB, and repeats a read for two minutes while the nodes are out of reach. It keeps to one node, since nodes may cut their blocks differently: before that, about one test run in 35 fetched 11 MB for 6.

| Export | Before | After |
| --- | --- | --- |
| 11.9 MB at 5 Mbit/s | 42 MB received, and no file after 70 s | 12.0 MB, in 20 s |
| 81 MB at 40 Mbit/s, cut off for 25 s | Not run | 86 MB, and the file verifies |

## A crowd of readers

A node bounded the reads in progress, but not the replies that waited to leave, of which each connection could hold 64 MB. `node/internal/readers` has all the rules. Reserving memory for each reply would let two readers on thin links starve the rest. So replies shrink as memory fills, and a connection waits only for its own.

Ten exports of 81 MB shared 200 Mbit/s, while 50 debuggers asked, four of them in unswept scans. Each node had one core, and 6,000 records came a second.

| | Before | After |
| --- | --- | --- |
| A node's memory, from about 530 MB | 1,430 MB | 700 MB |
| Exports finished | 0 in 100 s, with 2,107 MB received | 10 in 39 s, with 830 MB |
| Questions refused | 30 of 100 | 0 of 596 |
| Worst lag of capture | 15 s | 1.5 s |

The machine was twice as loaded in the first run, which may account for its last two rows.

## A room that floods

One room offered 72 MB a second through the servers of 99 quiet ones, on a link of 100 Mbit/s. The spool already keeps a share for other logs, so those lost nothing, and other servers' rooms were saved within about a second.

But the quiet rooms' packs queued behind the flood's 6 MB runs, for 4.2 to 8.6 s, and some went unvouched. Halving a stream's runs while they take over 750 ms, if there are batches, brought that to 2.4 to 5.1 s. That is within the lag, but they are still slowed. A connection of their own for streams wasn't tried, and the rule's cost at the peak wasn't measured.
