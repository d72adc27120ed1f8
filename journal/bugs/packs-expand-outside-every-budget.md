# Packs could expand to 144 MB on each core at once

**Found by:** a model that read the store, as a lead. No tester showed it on real processes

**How it showed:** It didn't. By the code, small packs that hold large, compressible records could take 4.6 GB on 32 cores.

**Cause:** The wire's budget counts compressed bytes.

**Fix:** Packs that expand to over 8 MB share 144 MB, and their buffers aren't kept.

**Test:** `TestALargePackWaitsForMemoryToExpandIn` in `internal/capture/store`.

**Cost:** The largest records are checked one or two at a time.

**What failed on the way:** Nothing.
