# A peer that missed a life proves a rolled-back disk

**Status: a limit.** Found by the model that fixed [a wider bug](rolled-back-volume-hides-a-saved-split.md).

**How it shows.** Node c hears a stop, and is cut off. In its next life a saves records with b. Then b dies, a reboots on its volume from before that life, and c's link returns. The log reads as closed without those records.

**Cause,** by reading. The stop that c heard is the last that the disk knows of, and the reboot has cleared the only other witness.

**Tried.** [One witness at a time](../proving-a-disk.md) ended it, and was undone: it stopped the cluster after ordinary restarts beside a dead node, which are this past's twins.

**What is said.** A node tells each reader which peers it hasn't heard since it started. If one of those gives no answer either, the report's first lines name both nodes, and say that a rollback would hide records. `TestAnAnswerSaysThatItTakesARestartOnTrust` demands the same words after the rollback and after its ordinary twin, and the split once the absent node is back.
