# The export of a quiet room refused an old skip

**Found by** a model tester of this round's fixes.

**How it showed.** A cluster named a skip that was an hour old, and its export refused it as `unflushed`.

**Cause.** A hole's age leaves out the longest pause, and the file didn't say that the export had waited out the grace.

**Fix.** The file's window lists those holes under `overdue`, a new optional field.

**Test.** `TestAnExportKeepsThatAQuietLogsHoleHadLasted`. It fails without the fix. The tester's script passes.

**Cost and what is left.** Only an export with no bounds notes them.
