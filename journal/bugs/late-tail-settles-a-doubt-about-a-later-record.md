# An earlier server's late tail ends the doubt about a later torn line

Status: fixed

**Found by.** A model tester of the last fixes.

**How it showed.** A replica moved while its old server was paused with records unsent, and its first line on the new one was torn. Once the tail had come, a second `end` line closed the log, and `bisect` agreed.

**Cause.** [A fix](settled-doubt-reopens-a-closed-log.md) ended a doubt once the log had grown, by whichever run.

**Fix.** Only the records of a later run end it.

**Test.** `TestAnEarlierRunsLateTailEndsNoDoubt` in `internal/capture/node`. Both finds' scripts pass.

**Cost.** None known.
