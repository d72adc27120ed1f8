# Healthy logs begun with a write in flight are refused

**Found by.** A model tester who followed up earlier testers' leads.

**How it showed.** Two logs began with no restores while one write was on its way, and the room was refused as `earlier`.

**Cause.** One log lacked that write's record, and the value that it had left was taken for a difference at the start.

**Fix.** A log that lacks an origin's first events, and finds their keys written, counts as begun in a running room.

**Test.** `TestLogsThatBeganInARunningRoom` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** None measured.
