# A longer retention could miss a quorum of an earlier map

**Found by** a model that read the fixes.

**How it showed.** With two of five nodes drained, two others could lengthen the retention. The remaining three were a quorum of the map before the second drain. Had they missed that too, they would have gone on expiring. A test showed the change, and not that expiry.

**Cause.** Since leaving nodes only break ties, the quorums of two maps in a row need not share a node.

**Fix.** A change that keeps anything longer must not leave most of all the nodes unheard, unless those are one zone.

**Test.** `TestNoRetentionIsLengthenedBehindAQuorumOfAnEarlierMap`, which failed without the fix.

**Cost.** Beside a dead node, drained ones that are off may have to be removed first.
