# After a sweeper's pause, `splits` goes on listing entries that are no longer true

**Found by.** A model tester of the connectors.

**How it showed.** After a sweeper's pause, entries that the other had made meanwhile stayed listed.

**Cause.** Its roster looked unchanged, so it never read the Boards.

**Fix.** After a pause or a cut the Boards are read, and once more three seconds later, and a newer notice is taken also for a room that has a file.

**Test.** `internal/debug/sweep/faults_test.go`, `TestASweeperThatReturnsWithdrawsWhatAnotherListedMeanwhile`. It failed without the fix, and the find's script now passes.

**Cost.** Two reads of each Board.

**What failed on the way.** The test first passed on the old code, because the returning sweeper saw the lag itself.
