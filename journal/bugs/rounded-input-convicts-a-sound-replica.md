# A rounded input convicted a sound replica

**Found by** a model tester of the readers, in a healthy ledger of 16-digit decimals with no `--exact-decimals`.

**How it showed.** `bisect` said `misapplied`, and `compare` said `differs`. In another room `rebuild` exited 0 with another last digit than both replicas held.

**Cause.** `MissesOnlyLastDigits` looked for a long input, but rounding can make one short: `78892302.03937399` is stored as `78892302.039374`. And its tolerance went by the outcome, so a withdrawal of most of a balance lay outside it. `rebuild` asked only about a wrong replay, and one that may be the recorded double counts as unknown.

**A first fix was too wide.** It allowed an error by the largest input that has a longer print, which nearly every decimal has. A model tester showed that an unread timestamp then excused a dropped amount, and that `0.1 + 0.2` could no longer be told from `0.3`. Those rooms were refused.

**Fix.** A replay that misses by little is made again with the decimals of 16 or 17 digits that would have been stored as its inputs are. It convicts nobody if one of those gives the record. A reducer of doubles reads them all alike, so its faults are named. `rebuild` refuses the unknown replay as well.

**Tests.** `TestARoundedInputConvictsNobodyThoughItIsShortOrSpent`, `TestRebuildChangesNoLastDigitThatMayBeOneDouble` and `TestAPlainFaultIsTakenForNoRoundingOrScale` in `internal/cli`, and the testers' four scripts.

**Cost.** Up to two more replays for each fraction among such a record's inputs, and for each two of them if they are few. Past 64 of those, a few replays only ask whether such digits matter to the reducer, and it convicts nobody if they do. With no such bound, a model tester's value of 6,000 fractions took 131 s. So an outcome that rests on three rounded inputs at once is excused only by the older tolerance, beside a long input.
