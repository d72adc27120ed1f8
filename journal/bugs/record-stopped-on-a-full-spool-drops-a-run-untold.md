# `record` that was stopped on a full spool dropped a run untold

**Found by** a model tester of the clients (P12).

**How it showed.** The nodes were down and the spool full. A whole run waited in the pipe when the service was restarted. The next `record` sent the spool, and that run's room agreed over its fault.

**Cause.** Only the Node package's tally marked a spool as perhaps lacking a run.

**Fix.** From when a live input is held up by a full spool until its pipe is next empty, the spool is marked so. That holds for a kill too, since the mark is in shared memory. Whoever sends such a spool doesn't answer for its recorder.

Marking every live input that wasn't read to its end would leave each killed `record` silent until it is sealed.

**Cost.** Such a recorder stays silent until it is sealed, also if its writer sends the lines again.

**Test.** `TestASpoolThatLeftLinesInThePipeAnswersForNobody` in `internal/send/feed`.
