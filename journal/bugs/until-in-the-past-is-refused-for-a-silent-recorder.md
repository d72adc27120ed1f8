# `--until` in the middle of a closed room was refused for a dead recorder

**Found by** a model tester of the fixes to logs. It came with [the roll call](agree-over-unheard-move.md).

**How it showed.** A replica that had applied each event a second after its peer was behind at the bound. With any recorder dead, the range was refused for positions after that log's close.

**Cause.** The roll was called for every closed log that was behind, also where its later records lay past the range.

**Fix.** It is called only if the range reaches the log's end.

**Test.** `TestARangeThatEndsInsideALogWaitsForNoRecorder` in `internal/capture/node`.

**Cost.** None.
