# One early record with a fast clock hid a split from `--until TIME`

Status: fixed, with a residue

**Found by.** A model tester of the on-call engineer's commands.

**How it showed.** It agreed, with that replica not compared at all.

**Cause.** The range ended before the first later record, and not after the last earlier one.

**Fix.** `Log.LastBy` reads the 4,096 records after the first later one, and samples the rest at distances that grow by half. Where a sample is older than the one before, it reads between them.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a clock that steps back". `TestATimeEndsAtItsLastRecordThoughTheClockStepsBack` in `internal/debug/timeline` has long logs. It failed without the fix, and the find's script now passes.

**Cost.** A time bound reads up to about 30 more blocks of each log.

**What failed on the way.** It is not exact. A few records with a briefly slow clock, over 4,096 past the bound and between two samples, are missed. Stores index only each block's latest time, and reading the rest of a week's log takes half an hour. An index of each block's earliest time would close this. `TestOpenBugABrieflySlowClockFarPastUntil` in `internal/cli` shows it.
