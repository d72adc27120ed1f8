# A replica that the stream's node hadn't heard of was never compared

**Found by** a model tester of the stream, on real processes.

**How it showed.** One node was cut off from its peers and from one server, and the sweeper reached all three. That server's replicas made splits in 24 rooms. The nine whose stream came from that node were never listed, and the sweeper reported no lag.

**Cause.** The stream learns of a room's logs from its one node, and any block of the room answers the other nodes' news of it.

**Fix.** A node that has heard no quorum for 10 seconds serves no stream. The sweeper then reads those rooms from another home, from 40 seconds back. A node that does reach its peers gets the log by repair.

**Test.** `TestANodeThatIsCutOffFromItsPeersServesNoStream`.

**Cost.** Such a split is listed some 10 seconds later than others. Where only the server is cut off from the node, the wait is repair's.
