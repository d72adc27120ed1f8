# One early record with a fast clock hid a split from `--until TIME`

**Found by.** A model tester of the on-call engineer's commands.

**How it showed.** It agreed, with that replica not compared at all.

**Cause.** The range ended before the first later record, and not after the last earlier one.

**Fix.** `Log.LastBy` reads all that follows the first later record, except where the sweeper has ruled that out. The sweeper keeps a `timeline.Clock` for each log in its marks: up to 16 ranges in which a record is older than an earlier one, each with its earliest time and its greatest lag. A search reads only those that can hold its time, the gaps that have been filled since, and what is unswept.

**Test.** `TestBounds`, "a clock that steps back", and `TestABrieflySlowClockFarPastUntil` in `internal/cli`. `TestAClockFindsWhatAFullReadingDoes` in `internal/debug/timeline`, and `TestUntilFindsABrieflySlowClockWithoutReadingASweptRoom` in `internal/debug/verdict`.

**Cost.** In a room with no marks, such as a local folder, and with `--exhaustive`, a time as `--until` or `--at` reads each log to its end. So does an `export` with any `--until`. In a swept room it reads the book once more.

**What failed on the way.** The first fix read the 4,096 records after the first later one, and sampled the rest. It missed a few records with a briefly slow clock between two samples.
