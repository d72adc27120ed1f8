# A spool that came after a seal didn't undo it

Status: fixed

**Found by** a model tester of the cluster.

**How it showed.** A dead server's log was sealed, and the server then sent its spool after all. The whole log read as sealed, so no roll was called for it, and `bisect` agreed over that replica's later split on a cut-off server.

**Cause.** The sender raised the run's end, and with it the seal, as in [undone-seal-comes-back](undone-seal-comes-back.md). After that fix the log still counted as sealed once an empty run followed, since it took any run with a seal for sealed, also a void one.

**Fix.** Only a seal that holds counts.

**Test.** `TestASpoolThatComesAfterASealUndoesIt` in `internal/capture/node`.

**Cost.** None.
