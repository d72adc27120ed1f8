# `Recorder.Stop` closed a log that a killed recorder had left open

Status: fixed

**Found by** a model tester of the clients.

**How it showed.** A server was restarted on its spool, missed a replica's next events, and called `Stop`. The log was closed, and a refusal turned into `agree`.

**Cause.** A recorder closed the logs whose spools it had sent however it ended, and [its own empty run too](stop-leaves-a-closed-log-closed.md).

**Fix.** After a host's `Stop`, or a `Close` whose `CatchUp` fails, they stay open and in the spool, as after a kill. `record` still closes them.

**Test.** `TestAHostThatHasMissedEventsClosesNoLogOfItsDeadPredecessor` in `internal/capture/node`.

**Cost.** Those rooms are refused until the next recorder starts on that spool folder, or they are sealed.
