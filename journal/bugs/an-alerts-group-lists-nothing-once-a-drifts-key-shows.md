# An alert's group listed nothing once a drift's key showed

**Found by** a model reader of the code, with no script.

**How it showed.** `splits --group` with the alert's label was empty.

**Cause.** The key gives the drift paths, and so another digest.

**Fix.** The ledger and the kept facts have the first group too, and the filter takes either.

**Test.** `TestADriftWithAKeyIsAnOlderOneOnlyIfItsWindowHoldsThat`

**Cost.** An optional field in each.
