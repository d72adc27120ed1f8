# An older program hides a life from a peer that is cut off

**Status: open.** Found by the model that fixed [a wider bug](memory-that-missed-a-life-proves-a-rolled-back-disk.md).

**How it shows.** Before `admin upgrade`, c is cut off. Node a runs eaa506e6, and saves records with b. Then b dies, a's volume goes back, and c's link returns. Node a votes without those records.

**Cause.** That program tells no witness of its life. **No fix** keeps a restart beside a dead node: [the two pasts are twins](../proving-a-disk.md#what-no-program-can-tell).

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/capture/node -run 'TestAMemoryThatAnOlderProgramMayHavePassedByProvesNoDisk'`. The test puts the memory back instead of running the older program.
