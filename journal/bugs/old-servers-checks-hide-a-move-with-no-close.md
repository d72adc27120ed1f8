# An old server's checks hide a move with no close

**Found by** a model tester who read the fix for missing runs.

**How it showed.** For 10 s after each check of the state that was left behind, `bisect` agreed.

**Cause.** Any record counted as a sign of life.

**Fix.** A log stands still from its last record that is no check.

**Test.** `TestAReplicaStandsStillThoughItsOldServerChecksIt`. It failed without the fix, and the tester's script passes.

**Cost.** None.
