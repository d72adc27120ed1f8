# `export --since` copied the whole history if its `--until` was still to come

Status: fixed

**Found by** a model tester of the fixes to exports.

**How it showed.** An export of two minutes on either side of now held every retained record of a healthy room.

**Cause.** The fix for [a later gap](export-since-agrees-over-a-drift-if-a-log-has-a-later-gap.md) took the unflushed future for a gap.

**Fix.** The survey ends at the export's moment.

**Test.** `TestAnExportThatEndsInTheFutureStillBeginsAtItsBound` in `internal/cli`. The find's script passes.

**Cost.** None.

**What failed on the way.** Nothing.
