# `--at` called a joiner's missing source a wrong call

**Found by** a model tester of the debugger.

**Cause.** Only a source that the restore named was looked for.

**Fix.** With none named, the other logs' unknowns are missing. A first try missed a recorder that had just died, so the logs are flushed first.

**Test.** `TestAJoinersSourceMayLieInAnotherLogsGap`, seen to fail without the fix.

**Cost.** A flush before that error.
