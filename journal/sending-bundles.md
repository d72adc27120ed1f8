# Sending bundles

[One home opens](one-home-opens.md) needs recorders that name a lead for each run. Once two of three copies are only logged, receiving and answering become a large share of a node's work.

## What was measured

All figures are the nodes' CPU-s per million records, on eight cores of a busy machine, with packs made ahead, data in memory and a sweeper. Everything was read back.

**The queue and the loop** save by the call. So these runs have the peak's 400 senders and a tenth of its records. They took turns, with three nodes on four cores.

    splitpoint bench load --rate 1250000 --scale 0.1 --senders 4000 --ahead 25s --warm-up 4s --duration 10s --bundles

| | Three runs | Against the row above |
| --- | --- | --- |
| Bundles, a goroutine for each call | 23.2, 20.2, 22.5 | |
| The queue | 20.0, 18.7, 20.5 | -10% |
| The queue and the loop | 15.1, 14.6, 15.4 | -24% |
| ... and replies that skip the connection's writer | 15.7, 14.4 | Nothing, so it is in `experiments/data-path` |

Without the loop four of six runs saved 6 to 16% less than was offered, and with it all were within 3%. With 40 senders the loop adds about 9 ms to the median acknowledgement.
A first series shared its cores with other work, fell behind, and showed only 19.5, 18.4 and 17.7.

**Bundles lose beyond three nodes.** These are single runs with the queue and the loop, with `--retention 160s` for drafts of 20 s, and `--warm-up 25s --duration 20s`. Compare within a row.

| Nodes | Share of the peak | Plain packs | Bundles | Bundles on fixed triples |
| --- | --- | --- | --- | --- |
| 3 | 1/20 | 14.6 | 11.4 | |
| 6 | 1/40 | 29.4 | 34.7 | |
| 12 | 1/20 | 29.3 | 79.7, and 6 s behind | 33.8 |

The aim was at most 1.2 times the cost on three. Plain packs take 2.0 times, and triples 3.0, though at this load much of that is the cost of a nearly idle node.
In a profile of 12 nodes at 1/40, taking leads' shipments was 16%, and decoding CBOR 8%: every cover goes to all 11 peers, which each search for it. Taking sections in was under 10%.
Sending covers only to their homes would mend that part, but triples show that it wouldn't bring a gain. So recorders send plain packs to over six nodes, whatever the switch says.
Four to six nodes still obey it: the loss there is small, and the fault schedules that move rooms need those sizes.

## Sections

A section is the runs with one lead and one set of homes. It is compressed once, and its name holds its checksum, so followers lodge the very bytes that the lead has checked.
The prototype made a section for each lead and node. Beyond three nodes it so compressed three times, and followers held bytes that nobody had checked.

The price is small sections in a large cluster: 12 nodes have 660 pairs of a lead and a set, and a recorder's round at the peak has about 230 records.
Fixed triples would have 12. `experiments/data-path/triples.patch` places rooms so, for measuring only. Recorders of cfadaba work placement out for themselves, so triples can't be turned on while any runs.

## Who leads

| Rule | Outcome |
| --- | --- |
| Move or spare a slow lead | With small shipments sent plain as well, the prototype fell from 408,000 a second to 175,000. |
| Move only one that fails | A paused lead keeps its rooms until its connection fails, after 8 s. |
| Move one that takes 60 ms more than four times the median, unless another node is loaded | The prototype's last. Among loaded nodes a pause still costs 8 s. |
| That, and among loaded nodes one that is silent for 500 ms more than four times its own last delay | Chosen. A queue grows from answer to answer, and a pause comes at once. |

A lead that was passed over stays so until it has caught up. Otherwise it would return as soon as its work had made the others loaded.
On a fake clock, with 3 and 6 nodes, a lead that dies, pauses or has fsyncs of 500 ms adds under 150 ms to one round, and at most 10 ms to later ones. That leads don't flap in a real overload is unproved.

Having followers open a run is one more choice in a plan, ahead of spares. So the rule that counts zones for spares counts them here too.

Bundles use no rush. It stays for plain packs, and should go when they stop being the default.

## The queue

A connection's reader puts an append in the log's next commit. One goroutine finishes all of them in turn, and every core joins it once the oldest has waited 20 ms.
The prototype gained 9% by a queue for each core, and 5 to 8% more by having only one, which a busy node outgrows. Bulky packs, and those that must be spread to another zone, keep a goroutine each.

## The loop

The prototype ran every reader as a coroutine of one loop, and gained 15% at a quarter of the peak, and 4%, within noise, at the peak. A client that stopped reading stalled all others.
Here readers stay goroutines, and the loop only wakes them, every 10 ms. Replies go through each connection's own writer, which the prototype skipped.
A connection joins at an append, on Linux, if the node has 16 or more. A lone recorder or a debugger so waits for no round.
