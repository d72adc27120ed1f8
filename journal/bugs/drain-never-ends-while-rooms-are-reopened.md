# In a cluster of three, a drain never ended while rooms were opened again

Status: fixed

**Found by** a model tester of the operator's tools.

**How it showed.** With no fault, and ten rooms each loaded once in 5 s, `admin drain` said for as long as the load lasted that the node was still handing rooms off.

**Cause.** An opening goes on once all candidates but one have answered. With two homes that may be one home and the draining node, so the log's tail seemed to have one copy. It was then copied to a node that had answered: the draining one.

**Fix.** A draining node is asked for that copy last. The other home, which was only late, has the records already.

**Test.** `TestAnOpeningCopiesNothingBackToADrainedNode` in `internal/capture/node`.

**Cost.** If that home is paused, such an opening waits for one hedged call.
