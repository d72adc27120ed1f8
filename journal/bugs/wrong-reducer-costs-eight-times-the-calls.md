# A wrong reducer costs eight times the calls (open)

**Found by** a model tester of the sweeper's fixes.

**How it shows.** With another room type's `--reducer-cmd`, a room of 1,500 events takes 50,000 calls, where the last release made 6,600. Splits are listed late, and on a loaded machine rooms are listed as hanging.

**Cause.** Each replay that doesn't match is tried in up to 11 other orders of fields, also once the reducer has failed on nearly every record.

**Why it is open.** Those tries keep a healthy replica from being blamed, which was worse. No fix was tried.

**Test.** `TestAReducerThatReproducesNothingIsTriedInFewOrders`, expected to fail.
