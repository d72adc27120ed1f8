# `--until` names a drift on a healthy log that began late

Status: fixed

**Found by** a model tester of the fixes to verdicts.

**How it showed.** The log's first record is of an event with no parents, and the hole in its cut shows only past the bound. The whole room agrees.

**Cause.** `doubtStarts` in `verdict/blame_guesses.go` asked for a hole at the range's end.

**Fix.** The question whether a log began late also takes the origins' first events that it lacks past the range, with their keys from the logs that hold them.

**Test.** `TestUntilBeforeALateLogsFirstHole` in `internal/debug/verdict`.

**Cost.** Such a range is refused as `earlier`, since nothing in it says that the late log has those events.

**What failed on the way.** At first a real skip past the range counted too, and a page agreed over a healed drift on its key (`TestASkipPastAPageExcusesNoDrift` in `internal/lab/truth`). An event that descends from one of the log's records can't precede it.
