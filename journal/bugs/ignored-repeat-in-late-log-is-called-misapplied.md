# A rightly ignored repeat in a late log is called `misapplied`

**Found by.** A model tester of the verdicts.

**How it showed.** A log that began in a running room got an event again and ignored it. The replica was named.

**Cause.** The first record of an event was assumed to be its first delivery.

**Fix.** In such a log an event that changed nothing may be a repeat, until it follows one that did change something.

**Test.** `TestLogsThatBeganInARunningRoom` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** A dropped event among those first ones isn't named.
