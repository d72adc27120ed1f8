# A reducer command's clean exit was taken for a failure

**Found by** repeating tests while their process was frozen for 1.5 s at random moments: 1 run of 680.

**How it showed.** The command had answered everything and exited with 0, but closing it failed with "it ended with exec: WaitDelay expired before I/O complete". A command that leaves a process behind with its standard error open failed that way every time. No answer was wrong.

**Cause.** `os/exec` returns `ErrWaitDelay` in place of nil when a pipe is still open a second after a successful exit. The only such pipe is standard error, which is kept just to explain failures.

**Fix.** That error counts as a clean exit.

**Test.** `TestACleanExitIsNoFailureThoughStandardErrorStaysOpen` in `reducer/process`.
