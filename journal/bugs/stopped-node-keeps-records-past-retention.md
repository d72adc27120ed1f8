# A node that was stopped keeps its records past the retention (open)

**Found by** two model testers, one of an old and full cluster and one of the operator's tools.

**How it shows.** One node is down for over a retention. On its return `cat` prints records again that had expired, for about as long as it was down. It also holds that much more on its disk.

**Cause.** A store counts a stop as a 16th of the retention at most, since the wall clock may have leapt. Nothing sets that right afterwards, and readers show what any node still has.

**Tried, and undone.** Nodes told each other their stores' clocks, and each noted how far the wall clock and its peers were ahead of its own. After a start it skipped its clock by as much as both had gained, until it took its first record. That ended the bug. But model testers then had it delete acknowledged records early, on real processes, in three ways:

| The records came | Why they aged |
| --- | --- |
| In a life on v0.6, after a long stop | That release left the notes from before the stop. |
| Just before a kill, after a long stop | The notes reached the disk before the clock that had skipped. |
| Just before a kill, after a long pause | The stored clock was from before the pause, and the replayed records were dated before the skip. |

The first two were mended before the third was found. Records that stay too long are the lesser harm.

**Tried again, and undone too** (b70fc5a2). The stop was settled before the store dated anything, with no notes. A starting node asked its peers for how long they hadn't heard it, and counted the least of that and the wall clock's time. It left out the peers that its last life had gone on without. That ended the bug for all but a killed node's last minute, and none of the three ways above was left. A model tester then had it [delete records early](cut-off-life-was-counted-again-as-a-stop.md) in a fourth.

**For another try.** Store with the clock's reading when each peer last called, so that a silence can be held against it. Never date replayed records before a skip. Or move no clock, and take a floor that all the other homes have, though that frees no file. These were weighed since, and not built:

- Counting the stop only for the files from before it would age the copies that the node then fetches, which are dated by their ages.
- Skipping the clock at the start, and holding expiry back until a peer confirms the stop, dates everything rightly. But the ages that it gives its peers, the marks' lapse and a rebuilt index would each have to allow for a skip that was false.

**Test.** `TestOpenBugAStopCountsTowardsRetentionOnceAPeerHasRunThroughIt` in `internal/capture/node`, expected to fail.
