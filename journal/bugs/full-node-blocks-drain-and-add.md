# A full node made `admin drain` and `admin add` wait for ever

**Found by:** a model tester of the operator's tools

**How it showed:** After any change of the map, both waited for the full node to fetch its rooms.

**Cause:** A move waited for every node to settle, which one that can't store what it has missed never does.

**Fix:** A move doesn't wait for a node to settle if it is ready, has the map, and takes no writes. Reads stay right, since they ask every node until a home has settled. A change that moves no room unsettles nobody.

**Test:** `TestAFullNodeHoldsUpNoMove` in `internal/cluster/membership`.

**Cost:** None.

**What failed on the way:** Nothing.
