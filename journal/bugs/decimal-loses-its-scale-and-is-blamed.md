# A decimal lost its scale, and its replica was blamed

**Found by** a model tester of the readers.

**How it showed.** A reducer on Python's `Decimal` put the limit `19.90` in a text. Its replay was given `19.9`, so a healthy room got `misapplied`, and `rebuild` printed the wrong text.

**Cause.** The canonical form drops a fraction's last zeros, and no mark keeps them.

**Fix.** A replay that doesn't give its record is made again with a zero after each fraction. If that changes the outcome, the replay is unknown. With exact decimals the same goes for a replay on inputs that no replica had. To record the scale would have changed a format.

**Tests.** `TestADecimalsLastZeroConvictsNobody` in `internal/cli`, and the tester's script.

**Cost.** One more call for each such replay. An event whose outcome goes by the scale convicts nobody by its replay, and can get `agree`, `compare` and `rebuild` refused. Whole states aren't tried so, and one more zero doesn't show every use of a scale.
