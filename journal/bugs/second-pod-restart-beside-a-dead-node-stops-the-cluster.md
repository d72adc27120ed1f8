# A second restart beside a dead node stopped the cluster

**Found by** a model tester of the fixes to membership, on real processes.

**How it showed.** A node that lost its memory just after its peer got ready never got ready.

**Cause.** A node heard a peer only by the calls of that peer, which dials again later.

**Fix.** Answers carry the wear too, and a call that is refused at once counts as a hang-up.

**Test.** `TestANodeHearsAPeerStopThatHasYetToCallIt`. It fails without the fix, and the tester's script no longer shows the bug.

**Cost, and what is left.** A cut that resets connections passes for a stop, which matters only if the volume is then rolled back and the machine restarted.
