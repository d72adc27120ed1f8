# An input couldn't fill a gap if its `members` line came a moment early

**Found by:** a model tester of the clients

**How it showed:** It got `ErrInGap`, though the same lines without the pause filled the gap.

**Cause:** The run was given its base before its first position was known.

**Fix:** A run that has written nothing and comes to a gap closes, and a new one is opened at that position.

**Test:** `TestAGapIsFilledHoweverEarlyItsLogIsOpened` in `recorder`.

**Cost:** An empty run and three round trips, also before the error for a gap that can't be filled.

**What failed on the way:** Nothing.
