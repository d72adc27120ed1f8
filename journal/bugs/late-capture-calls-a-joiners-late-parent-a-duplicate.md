# A late capture calls a joiner's late parent a duplicate

Status: fixed

**Found by.** A model tester of the verdict's fixes.

**How it showed.** The logs began in a running room. A replica joined with no `from`, and a cut that claimed a parent which was late. When that came, it was named for applying it twice.

**Cause.** [The fix for a second drift](second-drift-at-the-edge-of-retention-goes-unnamed.md) also named repeats on a key that began unequal. There the difference is the very event that the cut claimed.

**Fix.** That exception is for drifts alone.

**Test.** `TestALateParentThatAJoinersCutClaimsIsNoDuplicateInALateCapture` in `internal/debug/verdict`. The find's lines agree too.

**Cost.** None.
