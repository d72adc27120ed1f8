# An `end` line removed a seal's gap

**Found by.** A model tester of every promise.

**How it showed.** A sealed log got an `end` from another server, and its room agreed over the lost split.

**Cause.** A run that only ends a log counted as one that goes on from it, but left no seal behind.

**Fix.** Only a run with records changes whether a log is sealed.

**Test.** `TestASealsGapOutlastsAnEndAndShowsToEveryReader`, which fails without the fix.

**Cost.** Such a log stays sealed, and not closed.
