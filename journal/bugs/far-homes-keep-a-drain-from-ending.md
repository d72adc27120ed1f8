# Far homes kept a drain from ending

**Found by:** a model tester of the operator's tools

**How it showed:** With two homes 100 ms away, records kept spilling to the draining node. `remove` never ended, and no other move could begin.

**Cause:** A recorder spilled to any quick spare, and every move first waited for draining nodes to be empty, also the step that stops the spills.

**Fix:** A move waits only for a node that it takes out to be empty, and by then that is no spare. A recorder spills to a draining node only when homes have failed or stalled.

**Test:** `TestOnlyANodeThatGoesHasToBeEmpty` in `internal/cluster/membership`.

**Cost:** None.

**What failed on the way:** Nothing.
