# `admin drain` deleted the last sound copy

**Found by:** a model tester who followed up leads in capture

**How it showed:** A block was rotten on both remaining homes. The drained node dropped its copy, and the records were gone.

**Cause:** The homes' receipts came from their indexes.

**Fix:** Before the second receipt each home reads all that the first covered (`Check`), which turns rot into damage that the receipt shows. A home asks every peer about its damage, since a leaving node is no candidate.

**Test:** `TestADrainKeepsTheLastSoundCopy` in `internal/capture/node`.

**Cost:** Each home reads from its disk whatever is handed off to it.

**What failed on the way:** Nothing.
