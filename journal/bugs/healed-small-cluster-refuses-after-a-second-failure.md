# A healed small cluster refused after a second failure

**Found by.** A model tester of the admin commands.

**How it showed.** On four or five nodes, every live room was refused.

**Cause.** The node stayed a spare of every room, so readers needed it or the other.

**Fix.** Beside three active nodes, one that is absent or drained is `Leaving`, which no recorder writes to.

**Test.** `TestReadersDoWithoutAnotherNodeBesideOneThatIsAbsentOrDrained`. It failed without the fix, and the script now passes.

**Cost.** Recorders have one spare fewer. For an absent node it takes level 2, since admins and nodes must agree on a permit's maps.
