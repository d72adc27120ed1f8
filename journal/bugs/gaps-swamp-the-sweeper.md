# One server's gaps swamp the sweeper

Status: fixed

**Found by** a model tester of a fleet.

**How it showed.** A spool overflowed, and 600 busy rooms each got a gap. A sweeper on one core then took all of it and 2.2 GB, and splits in other rooms waited up to 50 s. Without the gaps it took a fifth of the core, and none waited over 2 s.

**Cause.** All of a room's steps after a gap waited for a match, and each listing went through them.

**Rule.** [A pass doesn't wait for what a gap has swallowed](../an-incident-spares-the-service.md#gaps).

**Tests.** `TestARoomsStateStaysSmallAfterAGap`, `TestShortVisitsLetGoOfAReplicaThatStopped`.
