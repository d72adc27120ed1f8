# A moved replica was paged for a skip while its new server was cut off

**Found by** a model tester of the sweeper.

**How it showed.** A replica closed with a hole, and got the parent a second later on another server, which was then cut off for 12 s. The sweeper posted a skip, and withdrew it once the records came.

**Cause.** A hole in a closed log counted as lasting once its grace was over. Nobody asked the recorder of the log that had inherited it, which passes for live for 10 s after a cut.

**Fix.** If the replica may go on in a live log, the hole lasts only on that recorder's word, as it does with no move.

**Cost.** One more call to that recorder for each such skip.

**Test.** `TestAMovedHoleIsListedOnlyOnItsHeirsWord` in `internal/debug/verdict`.
