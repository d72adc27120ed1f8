# A parent in flight is named as `skipped` if both replicas' clocks are slow

Status: fixed

**Found by.** The author of [the fix for one slow clock](slow-clock-gets-no-wait-for-a-late-parent.md).

**How it showed.** With both records' times 10 seconds behind the debugger's clock, `bisect` names a hole at a live end at once. The sweeper goes by its own clock, and waits.

**Cause.** Nothing but the records' times says how old a hole is, and these are also those of an old skip in an idle room.

**Fix.** No two clocks are compared. A hole is old only by its own log's later records, a sweeper's word, or the query's own wait.

**Test.** `TestNoWrongClockCutsShortTheWaitForALateParent` in `internal/debug/verdict`.

**Cost.** An unswept skip at the end of an idle live log takes 10 seconds, and its export is refused as `unflushed`.
