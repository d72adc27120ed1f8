# After a late tail, a healthy room was refused once retention reached the moved run

**Found by** model testers of on-call questions and of the storage.

**How it showed.** A run with no restore was moved by a late tail, or had its gap filled. When it began to expire, `cat` printed other hashes for the same positions, and the room was refused as `expired` from then on.

**Cause.** A node took a run's floor from that run's own checkpoints, which lack the tail. A gap that had been filled was also forgotten with the records around it, which changed the log's layout.

**Fix.** Before the records go, a node works out the floor of such a run from the whole log. The floor says how far the run was moved, and counts only while that holds. Filled gaps go into the claim.

**Test.** `TestExpiryAfterALateTailChangesNothingThatRemains` and `TestMovedRunsExpireAndKeepTheirPositions` in `internal/capture/node`.

**Cost.** A pass lays out each log of several runs, and reads some of a moved one. Floors have an optional field. A node that lacks part of the log keeps a blind floor, as before. Floors that older releases stored stay blind.

**What failed on the way.** At first a floor was also worked out across a fork, whose positions count as a gap, so the side that went on stayed blind (seed 100053437). It now keeps its own: `TestTheSideOfAForkThatGoesOnKeepsItsOwnFloor`.
