# Late logs agree though their checks differ

**Found by.** A model tester of the verdicts.

**How it showed.** Two logs that began in a running room had checks at one cut that listed different states, and `bisect` agreed.

**Cause.** Such a log has no known state hash, so its hashes were never compared, even after a check gave one.

**Fix.** A lineage's first check gauges its hash, which is compared from there on. The independent last check also holds checks at one cut against each other.

**Test.** `TestLogsThatBeganInARunningRoom` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** None measured.
