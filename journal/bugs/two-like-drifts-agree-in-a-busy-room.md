# Two like drifts of three agreed in a busy room

**Found by** a model tester of [a fix that was half done](busy-room-agrees-over-the-check-that-shows-a-drift.md).

**How it showed.** Three checks listed 7, 8 and 8, each with an event in flight, and the room agreed.

**Cause.** A check's change was passed over if any other replica shared it.

**Fix.** It must have been compared with a replica that doesn't share it, if there is one.

**Test.** `TestChecksInFlightAgreeOnlyIfAllShowOneChange`. The tester's script passes.
