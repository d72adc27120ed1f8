# `--until` blames a late log of a room that agrees

Status: fixed

**Found by.** A model tester of the verdicts.

**How it showed.** A log with no opening restore was named for skipping an event from before its capture, if the range ended before it found that event's key written.

**Cause.** Only records in the range were asked whether the log began with a value.

**Fix.** The log's first record of each skipped key is asked, wherever it lies.

**Test.** `TestALateLogIsNotBlamedBeforeItFindsAKeyWritten` in `internal/debug/verdict`.

**Cost.** A log that lacks an origin's first event is read as far as those records.
