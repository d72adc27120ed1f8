# `record` said nothing of a new log that it left open for having only members

**Found by:** a model tester of the fixes to logs

**How it showed:** A complete input listed a replica that had applied nothing, and its room was `unflushed`.

**Cause:** Such a log is no longer closed, as the manual always said, and only live input with no `end` line had a note.

**Fix:** `record` counts such logs in a note that gives the line which closes one.

**Test:** `TestRecordTellsOfLogsWithOnlyMembers` in `internal/cli`.

**Cost:** The room is still refused until that line comes.

**What failed on the way:** Nothing.
