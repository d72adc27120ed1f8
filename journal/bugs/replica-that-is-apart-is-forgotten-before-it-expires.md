# The sweeper forgot that a closed replica differed, and the room agreed without it

**Found by** a model tester of [the fix for expired replicas](closed-faulty-replica-expires-into-agree.md), twice.

**How it showed.** A faulty replica closed its log, which expired. `bisect` said `agree` without it, where it should have refused. In one case a skip expired just before the replica's last check. In the other a stopped node returned.

**Cause.** `Listing.Apart` was worked out anew for as long as a log could be compared, from the findings of that pass. There may be none once the split's own records have gone, or while a node that has yet to expire the log brings it back.

**Fix.** A replica stays apart while some split is unsettled, or while its log has ended and the listing shows no split, healing or withdrawal.

**Test.** `TestAClosedReplicaStaysApartIfANodeBringsBackItsLog`. The skip's timing was checked only by the tester's script.

**Cost.** A replica that resyncs and closes while another split is unsettled stays apart, and its expiry brings a needless refusal. A room that lists another split is still worked out anew, so a node's return may be forgotten there. Both are by reading.
