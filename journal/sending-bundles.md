# Sending bundles

[One home opens](one-home-opens.md) needs recorders that name a lead for each run. Once two of three copies are only logged, receiving and answering become a large share of a node's work.

**None of the changes here has been measured yet.** The gains below are those of a prototype on cfadaba, at a quarter of the peak.

## What was measured

`bench/compare.sh` at a tenth of the peak, packs made ahead, no sweeper, data in memory, plain packs. These are single runs on a busy machine.

| Nodes | CPU-s per million |
| --- | --- |
| 3 | 13.9 |
| 12, with the same traffic | 42.5 |

On three nodes admitting was 46% of the profile, system calls 14%, and waking threads 8%. Twelve nodes get four times the calls, with a quarter of the records in each.

## Sections

A section is the runs with one lead and one set of homes. It is compressed once, and its name holds its checksum, so followers lodge the very bytes that the lead has checked.
The prototype made a section for each lead and node. Beyond three nodes it so compressed three times, and followers held bytes that nobody had checked.

The price is small sections in a large cluster: 12 nodes have 660 pairs of a lead and a set, and a recorder's round at the peak has about 230 records.
Fixed triples would have 12. `experiments/data-path/triples.patch` places rooms so, for measuring only, and has not been run. Recorders of cfadaba work placement out for themselves, so triples can't be turned on while any runs.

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
Here readers stay goroutines, and the loop only wakes them, every 10 ms. Replies go through each connection's own writer, which the prototype skipped, so expect less of its gain.
A connection joins at an append, on Linux, if the node has 16 or more. A lone recorder or a debugger so waits for no round.
