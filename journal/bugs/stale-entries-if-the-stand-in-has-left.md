# After a sweeper's pause, the entries of a stand-in that has left stay listed

**Found by.** A model tester of the connectors' fixes.

**How it showed.** A sweeper that woke after its stand-in had stopped never withdrew the stand-in's entries.

**Cause.** A lapse counted only while another sweeper was on the roster, to spare a lone one from going through all its rooms.

**Fix.** Every lapse has the Boards read again, and none lists the rooms again: its place in the feeds still holds.

**Test.** `internal/debug/sweep/faults_test.go`, `TestASweeperThatReturnsAloneWithdrawsWhatAnotherListed`. It failed without the fix, and the find's script now passes.

**Cost.** None.

**What failed on the way.** Nothing.
