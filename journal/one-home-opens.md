# One home opens

## The problem

Each of a room's three nodes expands, parses, hashes and encodes every record. In a profile at a quarter of the peak that
was 6.3 of 7.8 CPU-s per million records. Logging and answering were the rest.

So one home, the lead, opens each section of a bundle. The others log it unopened, take the lead's blocks, and free the
section when the lead says that those cover it. The eleven rules are in `internal/cluster/protocol/leads.go`.

## The prototype

Single runs on a busy machine, with no sweeper, in CPU-s per million on three nodes.

| | Before | One home | NATS JetStream |
| --- | --- | --- | --- |
| The generator | 7.8 | 4.3 | 5.1 |
| Keystrokes | 14.7 | 7.3 | 9.0 |
| JSON | 17.4 | 7.8 | 7.7 |

With a sweeper, at a tenth of the peak, it went only from 10.1 to 8.5.

Its first rules failed 14 of 1,000 fault schedules. Once mended it passed 8,500.

| What failed | Why | The rule now |
| --- | --- | --- |
| `agree` over a saved split | A lodged copy counted although its lead had missed the bundle, so nothing opened it. | 1 |
| Saved records as a gap | Polls named the silent nodes, and nobody names one that has left the map. | 2, 7 |
| Two copies in a whole cluster | Repair left drafts out, and reported no lag. | 8 |
| A collapse under a sweeper | Followers opened a room for every `Head`. | 2 |

## What was built otherwise

These were found by reading, and none was measured by itself.

| Question | The prototype | Here, and why |
| --- | --- | --- |
| When is a section covered? | Once the log's oldest pin has passed it | Once the drafts that led sections added to are shipped. Opening an old section makes an old pin, which would delay the node's own covers, and so have its followers open in turn. |
| What does a start do? | Opens every section | Lodges them again, and opens them in the background. It can't leave them, since it may have shown them in its last life. Until then it ignores the leads that polls name, and serves no listing. |
| Who warns a succeeded writer? | Only the lead | Tags have the epoch. A follower opens just an unclosed run that has a successor, and that one's first records. Going by the log would open nearly all after a fleet's crash. A node that lacks either claim still warns late. |
| Which polls name leads? | A room's head | All, in `tally.go`, so opening a log opens no section. |
| When is a silent lead named again? | After 5 s, at the price of another wait | When a call in the background finds that it votes. |
| A lead pauses after the poll | Followers open for reads a twentieth of the time. A search waits 2 s. | The client has a follower open the room, for reads and searches alike. |
| Which rooms stay in memory? | Those with a lodged tag | All, for 90 s, while anything is lodged. Tags collide, so an idle room could have stayed for ever. |
| When does a follower pull? | Always | While it has sections of that lead. Otherwise its repair leaves nothing out. |

A sweeper, or a client with over four rooms under way, waits a second for a paused lead, once. With 50 ms for all,
the prototype's reading of every room timed out.

## What failed here

- **Comparing claims without leaving drafts out** seemed too rare to matter. A log that closed during a round had its room's drafts copied.
- **A cover hastened all sections of its serial.** Beyond three nodes a shipment has several for one lead, and 2% more records were opened.
- **A mutex was held across a read of the log.** That stops the simulation's clock on a slow disk, and hung four schedules.
- **A bundle from a sender that counts only nodes was acknowledged in one zone,** in two schedules. The node's guard saw only
  the last section that it opened. It now opens and checks all of such a bundle. No released recorder sends one.
- **A restart under a sweeper stalled capture.** At a tenth of the peak, with a minute's sections lodged, acknowledgements took up to 97 s, and the node
  91 s to be ready. Nothing was lost. Over a thousand polls each scanned every tag and expanded their room's sections, 470,000 on each survivor,
  and all queued for the cores ahead of the few goroutines that take packs. Polls now take turns, and a crowd of them opens the sections whole.
  Two such runs then gave 166 and 219 ms, and 5.1 and 13.7 s. A pause gave 288 ms. Plain packs gave 164 ms and 11.6 s. Neither 3,000 fault schedules nor the same fault at 10,000 records a second had shown it.

## Measured

The nodes' CPU-s per million records, on eight cores of a busy machine, with a sweeper and data in memory. The runs in a column shared the cores at the same time, and all read back.

    splitpoint bench load --rate 1250000 --scale 0.1 --ahead 101s --warm-up 65s --duration 25s --bundles=true|false

| A tenth of the peak, three nodes | First, for 40 s | Second | Third |
| --- | --- | --- | --- |
| Plain packs | 15.4 | 13.6 | 13.8 |
| Bundles alone | | 9.9 | |
| [The queue and the loop](sending-bundles.md) alone | | | 12.3 |
| All three | 9.2 | 8.2 | 7.9 |

NATS JetStream took 10.5 in one run by itself. Much of that is its cost of being idle, so it doesn't say what the ratio is at the peak, which wasn't run.
The sweeper took 3.2 to 3.6 and a copy 14.5 to 14.9 bytes, either way. A follower had opened no section after 90 s.

With JSON values at 19,000 records a second, in single runs, plain packs took 58.7, bundles 39.2 and the peer 22.2. So the aim of matching the peer there is missed.

After a minute's outage of three nodes on one core, a new record waited 9.3 s with bundles, of the 10 allowed. That is one run, and plain packs once took 9.7, so it isn't mended.

What remains is spread thin: admitting 20%, system calls 17%, encoding 14%, the scheduler 9%, repair's listing and comparing 8%, and the sweeper's reads 8%.
Half the peer's CPU would take cuts in all of them, as only [cells](data-paths-that-lost.md) made.

Two pairs of runs on cores that other work was using fell 20 s to a minute behind, and are no result.

## Fault schedules

With every shipment bundled, 318 of the first 320 passed. The two were those with one zone, above. After that mend 3,000 new ones passed, 375 of each of
eight families, before polls took turns, and 1,035 of nine families after. In those, clusters of seven or nine nodes got plain packs. The switch was to go on by default only after 10,000.

    go test ./internal/lab/faultsim -run 'Schedules$' -bundles -first 1001 -schedules 375 -timeout 0

## Why it stays off

At [the full peak](final-comparisons.md) bundles saved three healthy nodes 36% of their CPU, but were worse in all three pairs with a fault. A killed node was ready after 16 and 21 s, against 3.5 and 4.3. In [the independent check](independent-check.md) a line waited 5 to 8 s with one node faulty, against about one. The main number is taken with a node down, so the default follows that case.

Of the 10,000 schedules that the default would need, 7,435 have run, on several commits. Two of the last 3,400 failed, by causes that are older than bundles.
