# Records that only one node took expired, and were then acknowledged

**Found by** a model tester of full disks.

**How it showed.** Two of three disks were full for over a retention, while the third node took 50 records. Once there was room, the recorder acknowledged all 50, and no node had them. A shorter outage shortened their life by as much.

**Cause.** Retention counted from a record's first copy, though it wasn't saved yet. And a node acknowledged positions under its floor, since it lacked nothing there.

**Fix.** Three rules, all by `protocol.CopyLife`, which is a 64th of a period and at least a second:

- A node's answer counts towards a save only for that long. Then the recorder sends it the run again.
- A node that is sent records which it has held for longer writes a renewal before it answers. It names any position that has expired, and the recorder reports `ErrExpired`.
- Files are kept for twice that long past retention, which covers both waits.

**Cost.** Records stay 2 s longer, or 147 s on seven days. A lone copy is sent again that often, and gets one renewal a period. A lone copy on a node that is itself full or out of reach for a whole retention is still lost, but now unacknowledged and reported. Recorders of v0.6 neither send again nor read the new field.

**Tests.** `TestRetentionCountsFromTheSecondCopy` and `TestALoneCopyThatHasExpiredIsNotAcknowledged` in `internal/capture/node`, and the fault "lone copies" of `TestCrowdedSchedules`.
