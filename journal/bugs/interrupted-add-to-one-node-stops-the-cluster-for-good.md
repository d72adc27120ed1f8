# An interrupted `admin add` stopped a cluster of one for good

**Found by:** a model tester who followed up leads in capture

**How it showed:** The map got a second node whose credential was lost, so there was never a majority again.

**Cause:** The credential was only in memory until the change had returned.

**Fix:** It is written to `pending.json` in the new folder first. Running the command again takes it up, and writes the folder whenever the map has it, also with no majority.

**Test:** `TestAnInterruptedAddIsFinishedByRunningItAgain` in `internal/cluster/launch`.

**Cost:** None.

**What failed on the way:** Writing `node.json` itself first was rejected on paper: a `replace` that then fails would have destroyed the old node's first folder.
