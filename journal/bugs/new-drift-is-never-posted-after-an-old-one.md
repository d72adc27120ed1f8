# A new drift is never posted if the room once had a drift at the same position, on any replica

**Found by.** A model tester of the connectors.

**How it showed.** A second bad snapshot in a room, on another replica, was listed but never posted.

**Cause.** The ledger knew a drift by its position alone, and every bad opening restore is at position 1.

**Fix.** A drift is also known by the logs in which it showed (ledger format 3). An older entry matches once, and only if it blames the same replica or none.

**Test.** `internal/debug/sweep/faults_test.go`, `TestDriftsAtOnePositionOfOtherLogsAreEachPosted`; `TestLedgersOfLaterFormats` has both formats. It failed without the fix, and the find's script now passes.

**Cost.** None.

**What failed on the way.** Nothing.
