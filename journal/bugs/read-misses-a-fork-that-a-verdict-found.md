# A read missed a fork that a verdict had found

**Found by** the fault simulator, with a check that [a model's second reading](../second-reading-of-the-last-checkers.md) asked for.

**How it showed.** Two writers shared a log. After recovery `bisect` refused the room as `chain`, at positions 5 to 11. Ten milliseconds later a read like `cat`'s gave all 66 records, with nothing missing. Seed 1243210 did so in 5 runs of 40.

**Cause.** The loser's records had reached one node, unacknowledged, and rotted there before repair could copy them. That node still knew their chain hashes, which prove the fork, but repair spreads only what can be read. So for the whole retention the answer went by which two of three nodes answered first. Without rot the same held until the next repair.

**Fix.** A reader that finds a fork which no saved claim tells of asks a node to save it (`protocol.SaveForks`), and looks again. The node compares the runs itself, so a reader's credential still writes nothing. The claim holds the positions, as an empty jump of a run with numbered positions. Older programs carry it along and ignore it, and it is written only from level 3.

**Options that lost.**

- Copying the loser's records to a second node needs no new claim, but can't mend the traced case, in which nobody has them.
- Having every read of a log with an unended run wait for all homes writes nothing. But it slows those reads whenever a node is down, and still gives both answers while that is the holder.

**What is left.** If the nodes can't save the claim within three seconds, the fork is reported anyway, and that reader doesn't ask again for ten. A fork isn't saved while a late tail may yet move the log's positions, but such a log has a gap. Nor is one between two runs with automatic positions, which shows in their claims or as the gap after an unended run.

**Tests.** `TestAForkThatOneReadFoundShowsInEveryLaterOne` failed before the fix. `TestAForkThatTheNodesCannotSaveIsStillReported`. The simulator's `demandForksInReads` now always runs, and the seed passed 60 runs of 60.
