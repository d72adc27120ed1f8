# A machine's memory that missed a life proves a rolled-back disk

**Status: open.** Found by a model tester, on real processes.

**How it shows.** With c down, a's volume is copied, and a goes back to eaa506e6. It saves a split with b, and both are killed. Then a starts on the copy and the new release, beside c. It votes at once, and `bisect` agrees.

**Cause,** by reading. `Wear.recall` trusts a memory of the disk's own generation, and the older program doesn't write one.

**Tried.** [One witness at a time](../proving-a-disk.md) ended it, and was undone: it stopped the cluster after ordinary restarts beside a dead node, which are this past's twins.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/capture/node -run 'TestAMemoryThatMissedALifeProvesNoDisk'`. The test puts the memory back instead of running the older program.
