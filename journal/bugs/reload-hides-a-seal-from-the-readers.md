# A reload hid a seal from the readers

**Found by.** A model tester of the fixes on missing runs.

**How it showed.** For a time inside what a seal had lost, `state --at` printed the old value once the log went on.

**Cause.** Only a seal between two records of the range counted.

**Fix.** So does one in the pause in which a time lies.

**Test.** `TestASealsGapOutlastsAnEndAndShowsToEveryReader`, which fails without the fix.

**Cost.** `cat --since` with a time between the seal and the next load is refused. A position answers.
