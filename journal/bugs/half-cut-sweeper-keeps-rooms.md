# A sweeper that can't reach two of five nodes keeps its rooms, and their splits are never listed or posted

**Found by.** A model tester of the cluster under faults.

**How it showed.** A sweeper that couldn't reach two of five nodes kept rooms that it couldn't read.

**Cause.** It counted if most of all nodes heard it, but a room needs most of its own homes.

**Fix.** Each sweeper's check-in lists the nodes that it can't reach. A partition goes to the heaviest of those that reach most of its homes, or of all if none does.

**Test.** `internal/debug/sweep/faults_test.go`, `TestARoomGoesToASweeperThatReachesItsHomes`. It failed without the fix, and the find's script now passes.

**Cost.** None.

**What failed on the way.** Nothing.
