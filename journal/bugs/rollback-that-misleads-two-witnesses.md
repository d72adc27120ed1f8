# A rollback that misleads two witnesses passes for a restart (open)

**Found by** the model that fixed [the bug for one witness](peer-that-missed-a-life-proves-a-rolled-back-disk.md).

**How it shows.** Node c hears a stop, and is cut off. In its next life, on another machine, a saves a split with b. Then b dies, and a starts on its first machine and its volume from before that life. Once c's link returns, `bisect` agrees. The report says that it takes the restart on trust.

**Cause.** Both the machine's memory and the peer confirm the stop that the disk knows of. Only the dead node knows of the later life.

**Why it is open.** The nodes that answer hold the same bytes after an ordinary restart beside a dead node, which must be answered. [A stricter rule](../proving-a-disk.md) stopped the cluster after such restarts, and was undone.

**Test.** `TestOpenBugARollbackThatMisleadsTwoWitnessesHidesNoSplit` in `internal/capture/node`, expected to fail.
