# If a room's nodes were killed just after a post, the split was posted again

Status: fixed

**Found by** a model tester of the connectors.

**How it showed.** After all nodes were killed, the next restart of a sweeper posted its splits again. With two sweepers and all five nodes killed every few seconds, 38 of 286 splits were posted more than once.

**Cause.** There were three. Nodes acknowledged the ledger before it was durable. One home's word passed for enough. And a sweeper that reached the restarted nodes first took itself to be alone, and posted at once for the other's rooms.

**Fix.** A ledger that notes a post is synced on the nodes before they answer, and counts as unsaved until two homes have it. Each visit to a room with incidents writes it again if the stored one lacks anything. A sweeper that gains rooms waits for their last owner also when that one has just dropped out of the roster.

**Test.** `TestAPostIsNotRepeatedAfterAllNodesAreKilled` in `internal/cluster/launch`, `TestASavedMarkOutlastsAKillOfAllNodes` in `internal/capture/node`, and in `internal/debug/sweep` `TestALedgerThatTheNodesLoseIsWrittenAgain` and `TestASweeperThatIsFirstAtRestartedNodesDoesNotPostForTheOther`. The tester's load then repeated none of 448 posts.

**Cost.** A flush of the index on each home after a post; posts that come together share one. After a sweeper's death, posts for its rooms wait 3 s more, or 13 s if it had found the split already.

**What failed on the way.** Writing a lost ledger again, at the next visit and at a handover, was only a race: 65 of 327 still came twice. Syncing alone left 6 of 319, which were the third cause.
