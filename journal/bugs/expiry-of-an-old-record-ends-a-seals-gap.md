# An old record's expiry ended a seal's gap

**Found by.** A model tester, on real processes.

**How it showed.** A quiet room agreed over a much newer lost tail, once the record before the seal had expired.

**Cause.** A seal was in the range only if that record was, and a log that had wholly expired was left out.

**Fix.** [That of a sealed tail](since-before-the-outage-skips-a-sealed-tail.md).

**Test.** `TestASealedTailOutlastsTheRecordBeforeIt`, and the tester's script.

**Cost.** Those refusals.
