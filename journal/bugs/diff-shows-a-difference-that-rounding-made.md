# `diff` showed a difference that rounding had made

**Found by** a model tester of the readers.

**How it showed.** A healthy ledger has decimals of 16 digits, and no `--exact-decimals`. Each replica has an event that the other lacks. `diff` exited 1 with two balances that differ in the last digit, in 34 of 300 such rooms.

**Cause.** To bring a replica to the common cut, `diff` replays its events on stored values, which may be rounded. It then compared bytes.

**Fix.** A projection that is to be shown notes, for each key, the largest long decimal among the values that its replays were given. `diff` leaves out a difference of a few units in that one's last place, and exits 3. Two recorded values are compared as before.

**Cost.** One search of those replays' inputs for numbers. Doubles that really differ in their last digits are refused too, if either side needs a replay.

**A bug of that fix.** A model tester showed that a fractional timestamp in the value hid a real difference of 0.0015 in the sum beside it. The largest decimal is now kept by the name of its field (`TestOnlyAFieldsOwnRoundingExplainsItsDifference`).

**Test.** `TestDiffShowsNoDifferenceThatRoundingMayHaveMade` in `internal/cli` failed without the fix. The script passes.
