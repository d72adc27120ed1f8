# A live `record` with no `end` line left a reloaded replica's log closed

**Found by:** a model tester of the fixes to logs

**How it showed:** After a `members` line and then SIGTERM or one repeated line, `bisect` agreed without that replica's later events.

**Cause:** Such logs were stopped only at the end of the input, and only if it gave no record.

**Fix:** However live input ends, each log whose members it has listed since the last `end` line is stopped.

**Test:** `TestLiveInputThatMayHaveLostALineReopensAClosedLog` in `internal/cli`. Only the find's script sends the signal.

**Cost:** Piping a closed log in again, with its `members` line and no `end` line, opens it.

**What failed on the way:** Nothing.
