# One drift is posted again each time a healthy replica joins

**Found by.** A model tester of the connectors' fixes.

**How it showed.** One drift of `own_hash` was posted four times as healthy replicas joined.

**Cause.** My fix for [a drift that was never posted](new-drift-is-never-posted-after-an-old-one.md) made the log that it was held against part of its identity.

**Fix.** A drift is known by the logs that may be at fault, and one in common is enough.

**Test.** `internal/debug/sweep/faults_test.go`, `TestADriftIsPostedOnceWhateverItIsHeldAgainst`. It failed without the fix, and the find's script now passes.

**Cost.** None.

**What failed on the way.** Nothing.
