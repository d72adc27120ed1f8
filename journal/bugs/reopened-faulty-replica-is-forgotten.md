# A faulty replica that opened its expired log was forgotten, and the room agreed

**Found by** a model tester of expiry, on real processes.

**How it showed.** The sweeper listed `b`'s fault, and all closed. A retention later `b` opened its log, recorded nothing and closed. The refusal as `expired` then became an `agree` that left `b` out.

**Cause.** The listing kept a replica as apart only while its log had ended, or while it showed a difference. An open log with nothing to compare is neither.

**Fix.** A replica stays apart while its log has no event or restore, open or not. It also stays while the pass sees it differ in a way that proves nothing by itself, such as by hashes from before expiry.

**Tests.** `TestAClosedReplicaStillCountsOnceItHasExpired` failed where it opens and repeats its check. The case with no record failed only in the tester's script, which now passes.

**Cost.** A replica that is mended outside any record, and logs only checks before it closes for good, gets the room refused until a list drops it.
