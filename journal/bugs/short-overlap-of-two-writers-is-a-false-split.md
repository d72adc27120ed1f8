# Two writers that overlapped for half a second gave a false `duplicate`

Status: fixed; the residue is a limit

**Found by** a model tester that reproduced the project's known issues.

**How it showed.** A second server, which was cut off, applied three events that the first applied half a second later. The log read as one run after the other.

**Cause.** Only clocks showed such an overlap, and only one of over a second.

**Fix.** A run with automatic positions that begins with no restore claims to go on from the last state of the one before it. If the clocks show any overlap, the values that it first finds are compared with those that the other left. Where they differ, the first run's records are `chain` from the one that changed that value.

Writers that touched no common key were at first still joined. Now, where the claims show an overlap and the first's records bear later stamps than the second's first, the second must find one of the values that those changed. If it doesn't, they are `chain`.

The sweeper's cheap way of following a log didn't see a seam turn into `chain` as the second run grew, and could have listed a `drift` that `bisect` refuses. It now takes the slow way for the records that are compared.

**Test.** `TestWritersThatOverlapUnseenByTheClocksForkTheLog`, `TestWritersThatOverlapOnOtherKeysForkTheLog` and `TestFollowNoticesASeamThatTurnsIntoAFork` in `internal/capture/node`.

**Cost.** Each head reads up to 1,024 records on each side of such a seam. A sound handover is refused if it has no restore, the second server opened the log before the first's last record, its stamps are over 0.1 s slow, and it touches none of the keys that changed in that time.

**What failed on the way.** Comparing at every seam would cost each head two reads a run, and would refuse a real drift at a plain restart.

**Residue.** Writers with no common key whose stamps overlap by under 0.1 s. Take one past in which they overlap by 20 ms, and one with a clean handover to a server whose clock is 40 ms slow and whose calls take longer than that. Claims, stamps and values are the same in both, and the first is a fork while the second is whole. `TestNoNodeCanTellAShortOverlapFromASlowClock` plays both.

**[Rule](../unheard-runs.md).** Only values join two runs, so an overlap that no clock shows blames nobody: `TestWritersThatOverlapByLessThanClocksMayDifferBlameNobody`. `cat` shows one run after the other.
