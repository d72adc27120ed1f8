# `--until` names a drift on a healthy log that began late

Status: open

**Found by** a model tester of the fixes to verdicts.

**How it showed.** The log's first record is of an event with no parents, and the hole in its cut shows only past the bound. The whole room agrees.

**Cause.** By reading: `doubtStarts` in `verdict/guesses.go` asks for a hole at the range's end.

**Fix.** None has been tried.

**Test.** `TestOpenBugUntilBeforeALateLogsFirstHole` in `internal/debug/verdict`.

**Cost.** None.

**What failed on the way.** Nothing.
