# Two lost keys passed for one change

**Found by** a model tester of [a fix that was half done](busy-room-agrees-over-the-check-that-shows-a-drift.md).

**How it showed.** Two replicas each lost another key, and checked with events in flight. The room agreed.

**Cause.** Two checks' changes were compared by the values found, and every absent value has one hash.

**Fix.** The keys count too.

**Test.** `TestTwoLostKeysAreNotOneChange`, which failed before. The tester's script passes.
