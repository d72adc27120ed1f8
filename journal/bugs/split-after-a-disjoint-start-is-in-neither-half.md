# A split was in neither half of a bound before which no event was shared

**Found by** the property test of two halves, in 1 of 2,000 rooms on new seeds.

**How it showed.** `--until` refused as `disjoint`, and `--since` as `earlier`.

**Cause.** `--since` named a split that lies across its bound only if the range before agreed.

**Fix.** `disjoint` counts too, since it says that there is no split.

**Test.** `TestASplitIsNamedAfterARangeWithNothingToCompare` in `internal/cli`.

**Cost.** None.

**What failed on the way.** Nothing.
