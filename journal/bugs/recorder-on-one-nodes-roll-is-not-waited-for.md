# The roll call passed over a recorder that only one node knew

Status: fixed

**Found by** a model tester of the cluster.

**How it showed.** A server started in a zone that was cut off with one node of three, loaded a closed room and split it. The debugger reached all nodes, and agreed.

**Cause.** The roll call ended once all nodes but one had answered, so that a paused node would cost no wait. The node that waits for an absent recorder is always that last one.

**Fix.** The last node is asked for its roll, which it gives at once. If that has a recorder that the others don't know, or know at an earlier turn, its roll call is waited for, and if that fails the recorder counts as absent.

**Test.** `TestARecorderThatOneNodeKnowsIsWaitedFor` in `internal/capture/node`.

**Cost.** One more call in most roll calls, and half a second while one of the room's nodes is paused or cut off from the debugger. A recorder that only such a node knows, or only nodes that aren't the room's, is [one that no node has heard](agree-over-unheard-move.md).
