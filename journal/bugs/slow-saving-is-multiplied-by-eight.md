# When saving took 3 s for a while, recorders made it 25 s

**Found by** a model tester of the system's limits.

**How it showed.** Each fsync of three idle nodes took 1.4 s. After 90 s records waited 24 s, while a recorder that had just begun waited 6 s.

**Cause.** After 15 s of slow saving a recorder sends each backlog in slices, and a round waits for the one before. A slice was 2 s or an eighth of the wait. So a round that took longer moved less than had come meanwhile, until the wait was eight rounds.

**Fix.** Unless the nodes say that they are saturated, a slice is at least a fifth longer than the slowest runs have lately taken, twice in a row. The first version went by one slow run, so a single outage ended the slicing of a real overload. The same load now waits 5 to 7 s.

**Cost.** An overload that no node reports as saturation is sent in larger slices, whose replicas share fewer events.

**Not tried.** Four slow disks of twelve. While a backlog is sliced, a slow run still holds up the next round for up to 4 s.

**Test.** `TestSlowSavingIsNotMultipliedOnNodesThatAreNotSaturated` in `internal/send/flow`.
