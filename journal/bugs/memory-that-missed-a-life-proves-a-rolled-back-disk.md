# A machine's memory that missed a life proves a rolled-back disk

**Status: a limit.** Found by a model tester, on real processes.

**How it shows.** With c down, a's volume is copied, and a goes back to eaa506e6. It saves a split with b, and both are killed. Then a starts on the copy and the new release, beside c. It votes at once, and `bisect` agrees.

**Cause,** by reading. `Wear.recall` trusts a memory of the disk's own generation, and the older program doesn't write one.

**Tried.** [One witness at a time](../proving-a-disk.md) ended it, and was undone: it stopped the cluster after ordinary restarts beside a dead node, which are this past's twins.

**What is said.** A node tells each reader which peers it hasn't heard since it started. If one of those gives no answer either, the report's first lines name both nodes, and say that a rollback would hide records. `TestAnAnswerSaysThatItTakesARestartOnTrust` demands the same words after the rollback and after its ordinary twin, and the split once the absent node is back.
