# `bisect` agreed after a killed server's replica had failed over to one that was cut off

**Found by** a model tester of the fixes to logs.

**How it showed.** A server was killed and restarted, and sent its spool. Its replica had gone on at a server that was cut off, and split there. `bisect` agreed, with that replica as behind.

**Cause.** [The roll](agree-over-unheard-move.md) was called only for closed logs. The restarted recorder vouches for the log that it has inherited, so that read as live, though it had no writer.

**Fix.** A head, and an export, say that a log is only inherited, and the roll is called for it too.

**Test.** `TestAReplicaMayHaveFailedOverToARecorderThatIsCutOff` in `internal/capture/node`.

**Cost.** That of the roll, for these logs too.
