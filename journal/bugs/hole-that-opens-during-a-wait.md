# A hole that opened during a wait was called a skip

**Found by** reading the waits of a query.

**How it showed.** A query waited 8 s for a member. Another replica then applied an event whose parent came 4 s later, and was named for skipping it.

**Cause.** A hole's 10 seconds counted from the start of the query, also if only a later head had the hole.

**Fix.** They count from the first head that shows it. Such a query may take over 11 s.

**Test.** `TestAHoleThatOpensDuringAWaitGetsItsWholeGrace` in `internal/capture/node`.
