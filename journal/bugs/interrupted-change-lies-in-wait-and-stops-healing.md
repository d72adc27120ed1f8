# An interrupted change lay in wait

**Found by** a model tester, on real processes.

**How it showed.** A killed `admin set --retention 2s` stopped healing unseen. A later `admin issue` put it in force.

**Cause.** A proposer completed any accepted proposal without a word.

**Fix.** `status` shows it. One that deletes is completed only by its own command. Any other drops it, once every node that stays has answered.

**Test.** `TestAnInterruptedDeletionIsShownAndAnotherChangeDropsIt`. It wasn't run without the fix. The tester's script no longer shows the bug.

**Cost, and what is left.** With a node down, an undecided deletion bars other changes. Healing still waits until an admin decides.
