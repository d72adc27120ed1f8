# A state hash with two drifts isn't found

Status: fixed

**Found by.** A model that fixed the ranges, by reading.

**How it showed.** `bisect --hash` exited 2 for a true hash of a state with two drifts, which different later records showed.

**Cause.** The search tried one later drift at a time.

**Fix.** It tries each set of drifts that are shown within ten of each other, or fewer in a room with over 500.

**Test.** `TestAStateHashIsFoundWithTwoDriftsThatLaterRecordsShow` in `internal/cli`.

**Cost.** None known.

**What failed on the way.** A hash with a drift that no record ever shows can't be found. The records are those of a room with no drift, for which that hash is mistyped.
