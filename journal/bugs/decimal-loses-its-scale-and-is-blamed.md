# A decimal lost its scale, and its replica was blamed (open)

Status: fixed in part.

**Found by** a model tester of the readers.

**How it showed.** A reducer on Python's `Decimal` put the limit `19.90` in a text. Its replay was given `19.9`, so a healthy room got `misapplied`, and `rebuild` printed the wrong text.

**Cause.** The canonical form drops a fraction's last zeros, and no mark keeps them.

**Fix.** A replay that doesn't give its record is made again with a zero after each fraction. It is unknown if that changes the outcome, and either that gives the record or the first missed only such zeros in texts. With exact decimals, that event's replay on other inputs is then unknown too. To record the scale would have changed a format.

At first any change of the outcome sufficed. A model tester showed that an amount in a note then excused a total that was plainly wrong.

**Tests.** `TestADecimalsLastZeroConvictsNobody` and `TestAPlainFaultIsTakenForNoRoundingOrScale` in `internal/cli`, and the testers' two scripts.

**Cost.** One more call for each such replay. An event whose record shows a lost zero can get `agree`, `compare` and `rebuild` refused. Whole states aren't tried so, and one more zero doesn't show every use of a scale. Where a mended replay takes a branch that the replica didn't, a text is made of the stored number.

**What is open.** A model tester still got `misapplied` and a wrong rebuilt state from a text with two amounts and decimal commas, and from rounding to a stored value's scale. Only a record of the scale would end that. `TestOpenBugTwoAmountsWithCommasConvictNobody` is expected to fail.
