# A node's first folder voted from an empty disk

Status: fixed, with a limit

**Found by:** a model tester of the operator's tools

**How it showed:** In a cluster that began with one node, that node was brought back from its first folder. It was ready at once, and most answers were wrong while it filled.

**Cause:** Its first map had no peers to wait for, and once a node had caught up it ignored every witness.

**Fix:** Each peer's first answer in a life is compared with the disk as it was found, however late it comes, and a peer is shown nothing new before that. If the peer knows better the node stops voting, and opens its store again as one that is behind. A node with no past doesn't vote under a map with peers until it has heard from one. Under a map of one node it waits a second for a call.

**Test:** `TestAFirstFolderFindsThatItsClusterHasGrown` and `TestAWitnessThatComesLateStillCounts` in `internal/capture/node`.

**Cost:** The first start of a cluster of one node takes a second longer.

**What failed on the way:** Nothing.

**Limit:** A node that began a cluster alone, and is brought back from its first folder, answers a client whose file is as old from its empty disk until a peer reaches it. Its disk and all that it hears are those of a first start, which must be answered. `TestAFirstFolderThatNoPeerReachesIsTheTwinOfAFirstStart` plays both pasts, and compares all that the node starts from.
