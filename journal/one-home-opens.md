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

## Measured

With every shipment bundled, 318 of 320 fault schedules passed, 40 of each family. The two were those above.
After that mend the outage, healing and lead families ran again, and all 120 passed.

The gain has not been measured. One pair of runs, with a sweeper, was offered a tenth of the peak on a machine under a load
of 150 to 175, where its nodes got 0.37 cores. Both fell a minute behind, so the figures are no result: 18.5 CPU-s per
million without bundles and 18.0 with, and the sweeper 8.8 and 10.3. Both read back all that was sent.
