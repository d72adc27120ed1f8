# A full node listed closed logs as silent

**Found by:** a model tester who followed up leads in capture

**How it showed:** `status` warned of a dead recorder that had closed its logs.

**Cause:** The full node couldn't store the closes, and any node's list is believed.

**Fix:** A node that takes no writes lists none.

**Test:** `TestAFullNodeListsNoClosedLogAsSilent` in `internal/capture/node`.

**Cost:** A room whose homes are all full has no silent logs listed.

**What failed on the way:** Nothing.
