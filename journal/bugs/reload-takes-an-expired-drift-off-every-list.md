# A reload takes an expired split off every list

**Open in part.** Found by a model tester of the alerts.

**How it shows.** A lasting split expires, and replicas load snapshots with no `from`. The alert ends, though they still differ.

**Cause.** An expired split stayed listed only while a lineage in use was known to descend from each side.

**Fix.** A side also counts as in use while its replica is. That holds until those restores expire too. `TestAnExpiredSplitStaysListedThroughWhatProvesNothing` failed without it.

**What failed.** After that, the judge sees only a difference from before the range. Taking any such difference for the split ended the bug, but listed equal replicas as differing, which `TestRoomsThatAreSweptAsTheyExpire` caught. Taking only a later one still did in one of 256 new rooms. Both were undone.

**Test.** `TestAnExpiredSplitStaysListedOnceALaterLoadHasExpired`.
