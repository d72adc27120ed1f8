# `cat --until` refused an idle, live log

**Found by.** A model tester who checked a record of clients' requests under faults.

**How it showed.** It named a tail that wasn't missing.

**Cause.** It never asked for a vouch.

**Fix.** It waits for a flush, as `bisect` does.

**Test.** `internal/debug/inspect/list_test.go`, `TestAListWaitsForALiveLogsFlushAndThenIsWhole`. It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
