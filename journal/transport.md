# Transport: framed TCP or gRPC

**Question.** At today's peak each node takes 8,000 packs a second, and at ten times the load several times as many, far smaller.
The cost of a message is therefore a large part of a node's CPU. gRPC would spare us about 1,000 lines. What would it cost?

**Method.** [experiments/transport](../experiments/transport) (`GOMAXPROCS=3 go run .`) runs both under the same mutual TLS, with the server in its own process.
gRPC gets its best case: no protobuf, and fixed windows, so no bandwidth pings. "Bare TLS" is the floor: one call at a time, read and answered on one goroutine.
Medians of three alternating rounds, on a shared 32-core VM at a load average of 15 to 20. Rounds differ by up to 15%.

| Server CPU, µs a call | Bare TLS | wire, ordered | wire, a goroutine a call | gRPC stream | gRPC unary |
| --- | --- | --- | --- | --- | --- |
| 300 B, 1,000 senders × 20/s | 38 | 54 | 59 | 61 | 76 |
| 8 KB, 400 senders × 20/s | 53 | 79 | 84 | 82 | 114 |
| 4 MB replies | 3,100 | 3,300 | 3,600 | 4,100 | 4,300 |
| The client's CPU, 300 B | 44 | 58 | 58 | 70 | 90 |
| The client's CPU, 4 MB | 4,200 | 4,500 | 5,100 | 7,700 | 8,100 |
| Connect and one call, ms | 1.1 | 1.6 | 1.9 | 2.2 | 2.2 |

**I expected a factor of three, and was wrong.** Two thirds of a small message's cost is there with no framework at all.
A gRPC stream is as cheap as our framing, within the noise. Like for like, a cancellable call on its own goroutine, gRPC costs the server 30 to 35% more and the client 55% more.

**Choice: framed TCP**, by a narrower margin than planned.

- A gRPC stream gets its figure by giving up calls. Matching replies to requests and cancelling them would be ours to write again, and that is much of package `wire`.
- The recorder is linked into other people's servers, where a version of gRPC and protobuf is a real imposition.
- One property was easy here and awkward there: no message arrives before its sender's cluster map. It replaces gossip altogether (see [membership.md](membership.md)).

**What matters more is the number of messages.** A 300-byte message costs two thirds of what an 8 KB one does. Senders should flush as seldom as the acknowledgement target allows, and send a node one message a flush.

**Also tried.** Go's TLS makes a system call for each 16 KB record. Gathering a long write's records into one call took 4 MB replies from 212 to 295 a second in the ordered case,
and from 232 to 255 in the other; gRPC, unchanged, went from 177 to 205 between the same two runs, so part of that is the machine. Kept.
Connect was not built: it is net/http's HTTP/2 with a request for each call, so I assumed that it lands at or beyond gRPC unary.
