# A late tail that wasn't in a block yet expired at once

**Found by.** A model tester of the store.

**How it showed.** With a retention of 32 s, about 10 of 44 fills of a gap read as expired seconds after their
acknowledgement.

**Cause.** `Expiry.Retained` took a record with no entry in the index for expired, though it was in a draft. It did
the same with a block that it couldn't read. A tail that came between a room's review and its floors was missed
too.

**Fix.** A held record with no entry counts as having arrived now, and any other is dated by its file, with no
read. A tail that comes while its room is being cut waits for those floors before it is answered. So either the
review sees the tail, or the recorder hears of the floor.

**Test.** `TestATailThatComesAsItsPlaceExpiresIsKeptOrNotAcknowledged`. It failed before the fix, and the tester's
script now passes. No test aims at the moment of the cut.

**Cost and what is left.** Such a pack waits for one room's cut. See [the
decision](../a-log-expires-from-its-start.md).
