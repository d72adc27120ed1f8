# A second merge joined a broken chain to sound records

**Found by:** a model's second reading of the merge's checks, before any release had it

**How it showed:** A block whose chain breaks was kept apart by its first merge. Once late records had the period merged again, it was joined with its sound neighbour, so that node's copy of both could no longer be verified.

**Cause:** A merge skipped the chains of sources that had been merged. But a merged file also holds blocks that were kept as they were, unchecked or broken.

**Fix:** A merge checks the chain of every whole block that it joins.

**Test:** `TestAMergeKeepsBlocksWhoseChainBreaksAsTheyAre`, whose second merge failed before the fix.

**Cost:** One more hash of each record in a later merge. It wasn't measured.
