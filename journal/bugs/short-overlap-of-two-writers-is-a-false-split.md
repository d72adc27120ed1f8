# Two writers that overlapped for half a second gave a false `duplicate`

Status: fixed, with a residue

**Found by** a model tester that reproduced the project's known issues.

**How it showed.** A second server, which was cut off, applied three events that the first applied half a second later. The log read as one run after the other.

**Cause.** Only clocks showed such an overlap, and only one of over a second.

**Fix.** A run with automatic positions that begins with no restore claims to go on from the last state of the one before it. If the clocks show any overlap, the values that it first finds are compared with those that the other left. Where they differ, the first run's records are `chain` from the one that changed that value.

**Test.** `TestWritersThatOverlapUnseenByTheClocksForkTheLog` in `internal/capture/node`.

**Cost.** Each head reads up to 1,024 records on each side of such a seam. Writers that touch no common key within those, or overlap by less than their clocks' error, are still joined.

**What failed on the way.** Comparing at every seam would cost each head two reads a run, and would refuse a real drift at a plain restart.

**Expected to fail.** `TestOpenBugWritersThatOverlapBrieflyOnOtherKeys` in `internal/capture/node`.
