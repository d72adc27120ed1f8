# One acknowledged position was `chain`, where retention had begun

**Found by** a model tester, in a fault schedule with a retention of 20 s. A later one, a tester of expiring seams, made it repeat in 9 of 9 runs.

**How it showed.** A log had had a gap, which had expired. A sweeper visited the room while one node was down. That node came back, and for some seconds held records that the others had expired. `bisect` then refused one sound position as `chain`, and withdrew a split that it had just named.

**Cause.** The sweeper stores a link for the life that begins at the floor. A reader's floor can go back, since it takes the earliest that some node can serve. The stored link then lay inside a life that follows a gap, and `firstCut` took any such link for the check that gives the replica's cut. The record there was an event.

**Fix.** A link says whether it was made at a floor, and such a one is used only while the floor is there.

**Test.** `TestMarksChangeNoAnswerOnceRetentionBeginsEarlier` lets the floor go back from an event, a check with and without a cut, and a sound and a spoiled restore. Before the fix an event gave `chain`. A check with no cut gave a refusal with the wrong reason under `--since` (`earlier` for `expired`). None of these rooms gave a false culprit or a false `agree`.

**Cost.** None.

**The first fix missed it.** About 700 random runs on a fake clock, and three on real processes, didn't repeat the first sighting: none had a sweeper's marks under a floor that went back. That search found another way to the same answer. A node whose index had failed could give a false hash at a run's floor, which readers took for a fork. A floor that can't be read now has no hash (`store.FloorChain`). Its tests are `TestAFloorThatOneNodeCannotReadBreaksNoChain`, `TestAFloorThatCannotBeReadGivesNoOtherHash` and `TestEqualRunsBreakNoChainHoweverTheyExpire`.
