# Turning healing off stranded the absent node

**Found by.** A model tester of the admin commands.

**How it showed.** It never got its rooms back, and `status --wait` never ended.

**Cause.** A map with no healing had no permit, and so none for a return.

**Fix.** A map with an absent node always has a permit, for its return at least.

**Test.** `TestAnAbsentNodeGetsItsRoomsBackWhenAllAreUp`. It failed without the fix, and the script now passes.

**Cost.** None.
