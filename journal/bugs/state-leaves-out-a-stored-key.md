# `state` left out a stored key

**Found by** a model tester of this round's fixes.

**How it showed.** A replica loaded a stored room and logged no restore. `state --at` exited 0 without a key that a later record found set.

**Cause.** Only a peer's opening restore was taken for a sign of a stored state.

**Fix.** So is a first event that finds a value. `state` then reads on to the first check, and exits 3 if a record gives a key that no event wrote.

**Test.** `TestAStateLacksNoStoredKeyThatLaterRecordsGive`, seen to fail without the fix. The tester's script passes.

**Cost.** In such a log with no check, `state --at` may read to the end.

**Again.** It repeated in a log whose first event finds no value. Now every log with no opening restore is read on, unless the sweeper's index lists no drift after the position. The same test has that room, and was seen to fail on it.

That takes `state --at` near the start of an unswept local log of 400,000 events from 63 to 388 ms (one run each, four cores).
