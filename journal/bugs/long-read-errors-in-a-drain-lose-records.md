# Long read errors in a drain lose records

**Open.** Noted by the model that fixed [the shorter case](hand-off-drops-copies-that-meet-read-errors.md). Another showed it in a test. It was not tried on real processes.

**How it shows.** Both holders of a room are drained while their reads fail for three minutes. Its acknowledged records are then a gap for good, though both disks read again.

**Cause.** A block is tried again for a minute. After that it counts as lost, and the hand-off drops it.

**Tried.** A hand-off that never drops a damaged record which its homes lack was built and run. The drain then didn't end in the test, even after the errors had, since nothing reads the block again before the next scrub. A dead sector gives the same error as a passing fault, so retrying without end would hold a drain until the record expires. That was not kept. Such retries, with a way for an admin to give the records up, are still to be tried.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/capture/node -run TestADrainKeepsRecordsThroughLongReadErrors`
