# A `record` that was stopped in an outage dropped a late run untold

**Found by** a model tester of the recorders.

**How it showed.** After SIGTERM `record` reads for 3 s, and then tries to save for 5 s. In an outage its writer flushed a whole session with a split in that second span, with no error. The next `record` sent the spool, and the room agreed.

**Cause.** A line that came while the recorder stopped only ended the reading. The spool still counted as complete.

**Fix.** `record` reads on until it exits. It passes over lines of the logs that it has open, which stay unclosed. Any other line leaves the recorder silent, and its spool partial. Doing that for every stop before the pipe's end would need a seal after each restart of `record` alone.

**Cost.** Such a recorder needs a seal, also if its writer sends the lines again. Lines from the instant of its exit are as [at a kill](killed-record-is-excused-over-its-unread-pipe.md).

**Test.** `TestARunThatBeginsWhileRecordStopsLeavesItsSpoolPartial` in `internal/send/feed`.
