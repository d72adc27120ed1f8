# A healthy stored room was refused over its check

**Found by** a model tester of [the fix that caused it](busy-room-agrees-over-the-check-that-shows-a-drift.md).

**How it showed.** Two replicas began from one stored state with no restore, and their last events crossed. The room was `undecided` for good.

**Cause.** A first check's change is the stored keys that no event has touched, and those differ by the events in flight.

**Fix.** In a room that had a state, a log's first hash counts only if it gives a key otherwise than a record had left it.

**Test.** `TestAHealthyStoredRoomAgreesOverChecksInFlight`, which failed before. The tester's script passes.
