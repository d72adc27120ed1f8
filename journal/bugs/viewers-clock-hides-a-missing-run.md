# A viewer's clock hid a missing run

**Found by** the campaign, in rooms with skewed clocks.

**How it showed.** A viewer held an event that replica a had made after its log's end. That is refused as `unflushed`, but the room agreed if the viewer's clock was fast.

**Cause.** A log with no origin of its own passed for a's successor if its first record was dated after a's last, by two hosts' clocks.

**Fix.** It must have loaded all the events that a had.

**Test.** `TestAViewersClockHidesNoMissingRun`, which failed before.

**Cost.** A replica that goes on under a new name from an older snapshot, and keeps the origin of its old name, is refused. It has a viewer's records. The generator made such moves, so it now names their first life `a1`, and the judge is unchanged.
