# A failing reducer freezes a listed split

**Found by.** A model tester of the alerts.

**How it showed.** While a room's reducer failed, an expired split, or one of kind `order`, stayed `HEALED no` after a resync, and kept its keys.

**Cause.** Splits that the records alone didn't restate were copied from visit to visit.

**Fix.** Such a split loses its content, and its healing becomes unknown.

**Test.** `TestASplitThatTheRecordsAloneNoLongerShowClaimsNothing`, seen to fail without the fix.

**Cost.** Its alert still fires until the reducer works, since nothing has proved its end.
