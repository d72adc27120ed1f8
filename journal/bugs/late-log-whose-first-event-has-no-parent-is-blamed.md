# A late log whose first event has no parent is blamed

**Found by.** A model tester of the verdicts.

**How it showed.** Logs began in a running room, and a healthy replica was named for a `drift` of keys that were written before.

**Cause.** A late start was recognised only by the first event's parents. Otherwise the state was assumed to begin empty.

**Fix.** A log also began late if it lacks an origin's first events and finds their keys written.

**Test.** `TestLogsThatBeganInARunningRoom` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** A late log that lacks an origin's first events, which another log holds, and never finds their keys written, is still named for a skip. A real skip leaves the same records.

**What failed on the way.** Taking any written key for a sign of a late start hid real faults in `TestTruthAgreesWithTheDebugger`. It must be a key of the missing events.
