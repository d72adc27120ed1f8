# A node that kept missing packs grew without bound

Status: fixed

**Found by:** a benchmark past the nodes' capacity, in which one took 3.1 to 5.0 GB ([ingest cost](../ingest-cost.md)).

**How it showed:** In a test, a store that gets every other record holds an extent for each, for as long as that goes on.

**Cause:** Each hole stays in memory until repair fills it, and the slowest node of a saturated cluster makes them faster than that.

**Fix:** From two million holes a node refuses packs, so that each run gets one more hole at most, and repair has its cores. It takes packs again once half are gone. Holes that nothing can fill can't stop it for good, since their rooms fall idle and leave memory.

**Test:** `TestANodeThatKeepsMissingPacksHoldsBoundedHoles` in `internal/capture/store`. The benchmark was not run again, so the bytes for each hole are an estimate.

**Cost:** If another of three nodes fails while one refuses, saving waits for that one's repair.

**What failed on the way:** Nothing.
