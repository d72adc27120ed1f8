# A change that all replicas made alike left a row for no split

**Found by** a model tester of the sweeper, on real processes.

**How it showed.** All replicas dropped a key outside any event, and one logged its check six seconds before the others. It was listed as a drift, and kept. After the others' checks `bisect` agreed, but the row stayed in `splits --unhealed`, as it would for 90 days.

**Cause.** Only a skip was ever withdrawn as no split. A drift that whole records no longer held just left the listing, so its kept incident passed for a past one.

**Fix.** Such a drift is withdrawn, and its kept incident says that it was refuted. That takes whole records, and no new finding that could be the same drift in another form.

**Tests.** `TestADriftIsWithdrawnOnceTheOthersShowTheSameChange` and `TestAKeptDriftThatWasNoneHasNoRow`.

**Cost.** A kept incident has one more optional field. An earlier release passes over it, and still shows the row.

**Left.** Until the others' checks come, the first replica's drift is named, and pages. The judge takes a peer with no record since to hold the old value.
