# A drained node that was off counted as a failure

**Found by.** A model tester of suspected faults.

**How it showed.** With one more node down, every live room was refused.

**Cause.** The node stayed a spare of every room, so readers needed it or the other.

**Fix.** Beside three active nodes, one that is absent or drained is `Leaving`, which no recorder writes to.

**Test.** `TestReadersDoWithoutAnotherNodeBesideOneThatIsAbsentOrDrained`. It failed without the fix, and the script now passes.

**Cost.** Recorders have one spare fewer. For an absent node it takes level 2, since admins and nodes must agree on a permit's maps.
