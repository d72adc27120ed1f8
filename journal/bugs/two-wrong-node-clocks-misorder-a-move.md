# Two nodes with wrong clocks put a moved replica's run out of place

Status: fixed

**Found by** the fault simulation: aimed schedule 100803084 failed 22 runs of 25.

**How it showed.** After quick moves a server's run lay before the one that it followed, and its acknowledged records became `chain`.

**Cause.** One node's clock had leapt and another's was skewed, by different amounts. The server's own clock and the third node's were right, but it went by the median of the three nodes, and so dated its run in the past.

**Fix.** The host's clock stands if at least as many nodes bear it out, within a second, as bear out the median.

**Test.** `TestTheClockGoesByThoseThatBearEachOtherOut` in `internal/send/uplink`, and the schedule in `TestSchedulesThatFailedOnce`. It then failed 0 runs of 25.

**Cost.** None. A majority of nodes that are wrong alike is still believed.
