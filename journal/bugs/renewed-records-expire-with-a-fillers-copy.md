# Renewed records expire with another run's copy

**Found by.** A model tester of [the renewals](repeat-expires-by-its-first-arrival.md).

**How it showed.** In a log whose gap had been filled, records that were acknowledged again expired 15 s into a retention of 32.

**Cause.** Filling leaves two runs with the same positions. Only the one that readers go by was renewed, and the other's expiry hid it.

**Fix.** A repeat renews every run from its position on.

**Test.** `TestARepeatRenewsEveryRunThatHasItsPositions`, seen to fail without the fix.

**Cost.** A claim for each later run of the log, once a period.
