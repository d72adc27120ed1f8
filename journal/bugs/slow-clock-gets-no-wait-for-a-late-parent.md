# A replica whose clock is slow gets no wait for a parent in flight

Status: fixed

**Found by.** The author of [another fix](parent-in-flight-at-the-live-end-is-named-skipped.md), by reading.

**How it showed.** With a clock 10 seconds slow, a hole at a live end was named as `skipped` at once.

**Cause.** The hole's age was the query's time less the record's.

**Fix.** A hole is no older than the other side's record of the event.

**Test.** `TestNoWrongClockCutsShortTheWaitForALateParent` in `internal/debug/verdict` fails without the fix.

**Cost.** If both replicas' clocks are that far behind the debugger's there is still no wait. Their records are those of an old skip in an idle room, and only a wait before every such answer would tell.
