# After a sweeper's pause, `splits` goes on listing entries that are no longer true

**Found by.** A model tester of the connectors.

**How it showed.** After a sweeper's pause, entries that the other had made meanwhile stayed listed.

**Cause.** Its roster looked unchanged, so it never read the Boards.

**Fix.** A pause or a cut counts as a takeover. The Boards are read then and once more three seconds later, and a newer notice is taken also for a room that has a file.

**Test.** `internal/debug/sweep/faults_test.go`, `TestASweeperThatReturnsWithdrawsWhatAnotherListedMeanwhile`. It failed without the fix, and the find's script now passes.

**Cost.** After a pause of two seconds a sweeper that isn't alone goes through its rooms once.

**What failed on the way.** The test first passed on the old code, because the returning sweeper saw the lag itself.
