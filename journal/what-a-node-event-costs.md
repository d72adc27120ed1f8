# What a Node event costs

**Problem.** An event cost 220 µs of CPU at 1,000 a second, and 40 at 10,000. `record` took about 0.15 of a core at 100 a second and at 1,000 alike, so the cost was by the wake-up. In its profile, Go's monitor thread had a third to a half of the samples, and parsing and appending under a tenth.

The benchmark also counted start-up and the compiler's warming, in five seconds. It now warms up first, and reads each thread's time. All figures below are by that method, for both versions, run side by side on four cores of a busy machine.

| µs an event at 1,000 a second | Server | `record` |
| --- | --- | --- |
| Before, three runs | 70–96 | 143–172 |
| Only waiting in Go's poller, one run | 81 | 155 |
| Only the package's changes, three runs | 34–50 | 118–135 |
| All, three runs | 34–51 | 72–85 |

At 10,000 a second the sum went from 42 to 28–29.

- **Lines wait 20 ms,** and not one turn of the event loop. With 5 ms the sum was 139–152, with 20 it was 111–122, and with 50 it was 96–103. The last was left, since the wait also adds to each acknowledgement, and to what a killed server loses from its open logs.
- **`record` waits in Go's poller.** A thread in `ppoll` keeps its processor for 10 ms, and the monitor naps some sixty times meanwhile. Alone this gained nothing, against the first guess: with a line every millisecond the monitor never rests either way.
- **Two processors for `record`.** At 10,000 a second it took 20 µs with 32, 15 with two and 14 with one. Two let reading and sending overlap.
- **One walk of each value** and fewer collections for each event took the server from 53 to 40 µs, and from 18 to 14 at 10,000.

Having `record` pause between reads would have helped every writer, but it tells from the sizes of its reads whether a writer flushes. That wasn't built.

**What is left.** The work itself is about 4 µs in the server when its caches are warm, and `record` took 11 at 40,000 a second. At 1,000 a second `record` still switches threads about 2,000 times a second, for the spool's copy every 10 ms, the rounds to three nodes and the monitor. The server's share is cold caches, after each millisecond's sleep.
