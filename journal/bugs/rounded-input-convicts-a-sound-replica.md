# A rounded input convicted a sound replica

**Found by** a model tester of the readers, in a healthy ledger of 16-digit decimals with no `--exact-decimals`.

**How it showed.** `bisect` said `misapplied`, and `compare` said `differs`. In another room `rebuild` exited 0 with another last digit than both replicas held.

**Cause.** `MissesOnlyLastDigits` looked for a long input, but rounding can make one short: `78892302.03937399` is stored as `78892302.039374`. And its tolerance went by the outcome, so a withdrawal of most of a balance lay outside it. `rebuild` asked only about a wrong replay, and one that may be the recorded double counts as unknown.

**Fix.** An input may have been rounded if its double has another print of 16 or 17 digits. The tolerance goes by the largest such input too. `rebuild` refuses the unknown replay as well.

**Tests.** `TestARoundedInputConvictsNobodyThoughItIsShortOrSpent` and `TestRebuildChangesNoLastDigitThatMayBeOneDouble` in `internal/cli`, and the tester's two scripts.

**Cost.** A fault of a few units in a double's last place, which only a replay shows, is now `undecided` also where the inputs are short, such as `0.1`. An error that the reducer multiplies after a subtraction can still lie outside the tolerance.
