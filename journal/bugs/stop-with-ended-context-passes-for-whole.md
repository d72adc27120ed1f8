# `Recorder.Stop` with an ended context passed for a kill

**Found by:** a model tester of the clients

**How it showed:** The next recorder closed the logs of a server that had missed events.

**Cause:** The tests used that call as their kill, so it left the spool as one does.

**Fix:** The spool states each run's ending. Tests kill with `hook.Kill`. A recorder that is stopping also vouches for nothing more.

**Test:** `TestStopWithAnEndedContextLeavesLogsUnclosed` in `recorder`. `TestAStoppingRecorderVouchesForNothing` has the vouches.

**Cost:** None.

**What failed on the way:** Nothing.
