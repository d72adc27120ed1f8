# `admin drain` said drained of a node that had been made active

**Found by:** a model tester of the operator's tools

**How it showed:** A second admin activated the node during the wait, and the drain exited 0.

**Cause:** The wait followed the newest map, and asked only draining nodes to be empty.

**Fix:** The drain waits for its own node, and fails once that is active.

**Test:** `TestADrainThatIsUndoneMeanwhileFails` in `internal/cluster/membership`.

**Cost:** None.

**What failed on the way:** Nothing.
