# A parent in flight is named as `skipped` if both replicas' clocks are slow

Status: open

**Found by.** The author of [the fix for one slow clock](slow-clock-gets-no-wait-for-a-late-parent.md).

**How it showed.** With both records' times 10 seconds behind the debugger's clock, `bisect` names a hole at a live end at once. The sweeper goes by its own clock, and waits.

**Cause.** Nothing but the records' times says how old a hole is, and these are also those of an old skip in an idle room.

**Fix.** None was tried. A query could wait 10 seconds before naming any skip near a live log's end, but an export of such a room could then never name it. Otherwise the nodes would have to say when each log last grew.

**Test.** `TestOpenBugTwoSlowClocksGetNoWaitForALateParent` in `internal/debug/verdict`, which is expected to fail.

**Cost.** None known.
