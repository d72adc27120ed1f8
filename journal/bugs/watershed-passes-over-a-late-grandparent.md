# A watershed passed over a late grandparent

**Found by** a second reading of `rank_watershed.go`. No release had it.

**How it showed.** Behind a healed culprit, `lasting` named an event whose grandparent had split too, and lasted. It depended on the pace.

**Cause.** A split counted as after the watershed if no lineage had heard of its event there. But while a parent is late on every replica, none has heard of that parent's own ancestors.

**Fix.** There is no watershed where some event has been heard of, and no lineage has applied it.

**Test.** `TestALateGrandparentIsTheEarliestThatLastsAtEveryPace` in `internal/debug/verdict`.
