# A page's trips in a row

## The problem

A busy node takes 10 ms over a call that does nothing, and several times that at its p99. So a page's time, apart from its process and its own work, is the number of calls that it makes one after another. `--timing --verbose` of 318 questions in a light day gave a mean of 8.2 for two hashes, 8.4 for a bare page and 5.1 for `--live`, besides connecting.

## The changes

Each only makes a call sooner, or leaves out one whose answer the question has. So a question does what a quicker machine could have done, and no rule of the verdict has changed.

| What the trace showed | Change | Trips fewer |
| --- | --- | --- |
| A question whose file had an older map asked for its first head twice. Any `admin issue` outdates every file. | A poll that has had no answer goes on under a later map, if that has the same nodes and level, and moves no room. | 1, in every form |
| After a flush came a head, and then a read of what it had brought. | The read goes beside the head, for whatever follows the last known records. | 1, in every form |
| Two hashes: the verdict took a head and the marks after the search, and another head to check the places. | It goes by the search's head, the marks are fetched at the start, and the check goes by the last head. | 2 |
| A bare page measured its range, and then began to flush. | Where the marks show no incident, the flush is certain, and begins at the first head. | 1 or 2 |
| Its roll call listed all recorders, and then read the registry. | Where [rows tell of all newcomers](requiring-a-registry.md), the list is taken during the flush. So is the time to decode it, which grows with the fleet. That was undone with its rule. | 1 |
| A room that a replica had left called the roll for that by itself. This wait voided the early roll call, so the running replicas had a third. | The early call serves both. | Up to 7, beside a silent server |
| A second reader's flush got its token only once the first one's logs were saved. | A recorder that is summoned echoes at once, with what is still behind, and again when that is saved. | 1 of the recorder's |
| After a search that had waited 100 ms, the verdict began a glimpse, which is a second verdict, though nothing kept it waiting. | A glimpse needs a wait that is under way. | None, but half the work of such a page |

A flush that was begun early belongs to one context, and serves once. Any other call for a fresh head, as at the end of a skip's grace, needs one from its own moment.

`TestAPageMakesFewTripsInARow` counts them on a simulated clock, with a node silent and TLS as one: two hashes went from 8 to 4, `--live` from 6 to 4, and a bare page from 8 to 5.

On idle nodes of one machine a trip takes a millisecond, so little shows there. With a node paused, 322 bare questions in turn with the old program took a median of 37.6 ms for 39.6, and 344 with `--live` 46.5 for 48.1. That is without the row on replicas that have left. The gain on busy nodes wasn't timed.

**The cost.** A flush that brings nothing still has its read, and a summoned recorder makes one more vouch to each node.

## What failed

**No collection for a small question.** A quarter of a small question's CPU goes to the collection that frees its huge pages for use. With the collector off until 16 MB, and no huge pages before that, page faults went from 2,200 to 4,000. Forty runs in turn took 66.7 and 66.0 ms of CPU, and a larger room 454 and 497.

**Huge pages with no collection,** by advising a goroutine's stack that is then freed, got no huge page. **That collection before connecting,** and not beside it, took 56.7 ms of CPU for 57.7.

**Two spare threads for a node** were to be timed again, by a thousand calls in place of a few pages. Four cores couldn't load a node enough: at an eighth of its cores a head's p99 was 5.7 and 5.6 ms.

## What was left out

- **A flush that the first head begins,** at the node, would save one trip more. The node would have to find the room's writers a second time, and with old rooms heads are a seventh of its work already.
- **A flush that answers with the head** saves nothing, since the read of its records would then follow it.
- **A head of a room with expired records waits for all three homes,** for up to half a second, unless the others have missed the third for 1.5 s. Sparing that takes a record of how far a node's clock has ever let it expire.
- **A refusal for a silent server** still gives a silent node half a second, since that node may have heard the server.

## The flush's tail

Each step of 1,486 flushes was logged in the reader, the nodes and the recorders, on four shared cores. The median took 12 ms, and the slowest twentieth over 75. In those that were read, no step waited for a timer, a round or a dead node. The time lay between a message's sending and its goroutine's running, about 10 ms or more at each of six hops, and most of it in the benchmark's own process, which holds all the recorders beside the generator. A log that has a pack under way takes two saves in a row. With a node down each save is the slower of two fsyncs, and no third can stand in.

In a day on a crowded machine the flush went with the acknowledgements in every quarter: medians of 318, 1,632, 233 and 918 ms beside 210, 1,174, 239 and 1,683. So it is as slow as saving is, and why that was slow there wasn't traced. The changes to flow control since b9afdfe7 showed no cost at a light load: in one pair of calm days, acknowledgements took 55 and 640 ms on b9afdfe7 (median and p99), and 56 and 633 on 9a32fc4f.
