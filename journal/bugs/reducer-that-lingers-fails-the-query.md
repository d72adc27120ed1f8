# A reducer command that lingered after its answers failed the query

**Found by** a model that ran the Node package's tests, once in seven runs of `immutable.test`.

**How it showed.** The process had answered all, and still ran 20 s after its input ended. `bisect` exited 2.

**Cause.** The debugger took that for a failure, though it has no bearing on the answers. Why Node didn't exit isn't known: 551 runs of a Redux reducer on starved cores all did.

**Fix.** Such a command is killed, and its answers stand. One that writes a line too many, or exits with an error, still fails the query.

**Test.** `TestACommandThatHasAnsweredAndNeverExitsIsNoFailure`, which failed without the fix.

**Cost.** None. The query still waits out `--reducer-timeout` for a stray line.
