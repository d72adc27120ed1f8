# An idle pair keeps the alert of a replica that has left

**Found by** a model tester of the operator's tools.

**How it showed.** A room of two replicas had a split, and its records expired. The faulty replica closed, and the other listed the members without it. With no later event the alert went on firing, though it should resolve once a side has left.

**Cause.** A replica that joins with all of a room's events stays in use though no list has it, since the others may have ended before they heard of it. Once all has expired, any log's first life begins with all the events, so the leaver passed for such a joiner.

**Fix.** The nodes record where each log's lists dropped a member. A log with no writer is no late joiner if a running peer has dropped it since it opened.

**Test.** `TestALogThatAPeerHasDroppedIsNoLateJoiner` in `internal/debug/roster`, which failed without the fix. The tester's script passes in its quick form, which reads `splits`.

**Cost.** None measured.
