# A wrong reducer cost eight times the calls

**Found by.** A model tester of the sweeper's fixes.

**How it showed.** With another room type's `--reducer-cmd`, a room of 1,500 events took 50,000 calls, and splits were listed late.

**Cause.** Each replay that didn't match was tried in up to 11 other orders of fields.

**Fix.** A replayer stops that once 128 records have failed in every order, while no change was reproduced and no order mattered. One such record brings the tries back for good.

**Test.** `TestAReducerThatReproducesNothingIsTriedInFewOrders`, and the script.

**Cost.** None seen.
