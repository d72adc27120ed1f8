# An export that a late run overtook dropped the log's end

**Found by.** A model tester of the project's own known limits.

**How it showed.** Its file agreed on a room that had split.

**Cause.** The copy went on in the new positions, up to the old head's end.

**Fix.** After the copy, each log whose epoch has changed must still have the planned chain hash at the planned end. Otherwise the export begins again, up to four times.

**Test.** `internal/cli/overtaken_test.go`, `TestAnExportOfALogThatMovesMeanwhileIsNotWritten`. It failed without the fix, and the find's script now passes.

**Cost.** One more head for each export.

**What failed on the way.** Nothing.
