# A server that only one node knew was passed over

**Found by** a model that listed the manual's limits (B22).

**How it showed.** In a fleet with a registry, a new server with none reached only one node, and was cut off. A roll call gave that node 10 ms, and agreed.

**Cause.** The other nodes said that the whole fleet was registered, which they couldn't know.

**Fix.** That guess is deleted, so the last node gets its half second in every fleet. Waiting only narrows the gap, so from level 4 a node passes such a recorder on, 200 ms after its first call, until as many nodes have it as would save a record. After that no answer depends on the one that heard it.

**What remains.** If that node is cut off from all its peers and from the reader, the rest know no more than of [a server that none has heard](agree-over-unheard-move.md).

**Cost.** Beside a silent node an answer that calls the roll takes up to 600 ms in the rig, and took under 100. Each batch of new recorders with no registry costs a node one call to each peer.

**Tests.** `TestANewServerThatReachedOneNodeIsKnownWithoutThatNode` and `TestANewServerWithNoRegistryThatOnlyASlowNodeKnowsRefuses`.
