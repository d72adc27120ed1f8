# The expectation for a mend hid the faults of a replica that had missed the load

**Found by** a model tester of the steps for mending a room.

**How it showed.** One of three replicas got neither the fix nor the load, and misapplied another event on the mended key. Nothing was posted.

**Cause.** A rule explains any build's records in an incident that its own build began, since they carry that one's mark. A mend's label began this one, and its path is `*`.

**Fix.** A drift begins an incident in that sense only if the rule's build runs events there.

**Test.** `TestAnExpectedMendHidesNoFaultOfAReplicaThatMissedIt`.

**Cost.** None known.
