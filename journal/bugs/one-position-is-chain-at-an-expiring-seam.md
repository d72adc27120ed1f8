# One acknowledged position was `chain`, where two runs met expiry

**Found by** a model tester, in both runs of one fault schedule with a retention of 20 s. No script or folder was kept. **The cause below gives that very answer, but isn't proved to be the one that it met.**

**How it showed.** A `record` with numbered positions was frozen. A successor sent its unacknowledged lines again, and the old one woke and was killed. About 40 s later `bisect` refused one position as `chain`, such as 605 in a log that held 554 to 901. Meanwhile one node had damage in its index, and another was cut off.

**What didn't repeat it.** About 700 random runs of that story on a fake clock, with cuts, lost indexes, gaps and late spools. Nor did three runs of 200 s on real processes of 98968dba, with flipped bytes in the index, paused nodes and 2,100 verdicts. It isn't [the fork that a read missed](read-misses-a-fork-that-a-verdict-found.md), in which the runs really differ.

**How it was narrowed.** Runs with equal records have equal chains. In 20,000 random states of three such runs on three nodes, with any floors, lags and damage, the log never broke while every hash that a node gave was true. One false hash breaks all that its run supplies. That is a single position if the old run has expired up to 604, and the successor's copies stand in for the rest.

**Cause.** A node could give a false hash at a run's floor, in two places. Filing a block that began before the floor ignored a failure to read the floor from the index, and took a zero hash or an earlier floor's. Describing a wholly expired run did the same if the index had refused the floor's write. A store whose index has failed goes on answering until it is restarted, and readers took its hash for a fork.

**Fix.** A floor that can't be read has no hash (`store.FloorChain`), and readers take a zero hash for unknown, as they did elsewhere. That also covers the zero from a node of 98968dba.

**Tests.** `TestAFloorThatOneNodeCannotReadBreaksNoChain` gave `chain` at 605 alone before the fix. `TestAFloorThatCannotBeReadGivesNoOtherHash` gave an earlier floor's hash. `TestEqualRunsBreakNoChainHoweverTheyExpire` has the random states. None goes from a damaged file to a verdict.
