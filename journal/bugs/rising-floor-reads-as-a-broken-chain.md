# A sound run at the edge of retention was once refused as `chain`

Status: fixed

**Found by** a model tester of the cluster, once, just after a disk had filled. The cause was found by reading, and the tester's run wasn't repeated.

**How it showed.** `cat` said `chain`.

**Cause.** Of a run whose records have all expired, a node gives the chain hash at its floor. It read the run first and the floor's checkpoint afterwards. If it took a peer's higher floor in between, as a node that was full does, the checkpoint was gone and it gave a hash of zeros.

**Fix.** If the checkpoint isn't the floor's, it reads the run again.

**Test.** `TestARunWhoseFloorRisesWhileItIsDescribedKeepsItsChain` in `internal/capture/node/internal/holdings`.

**Cost.** None.
