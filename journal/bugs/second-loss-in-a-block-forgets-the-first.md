# A block that is lost in two steps forgets the first

**Found by** repeating schedule 1057300199 of the fault simulation, which showed it in 2 runs of 700.

**How it showed.** All three nodes had read errors for a while, and lost power in the middle. Long after the errors had passed, acknowledged records were still refused as `chain`. Only the next scrub, which may be a day away, would have taken them back.

**Cause.** The index notes where each lost range lay, so that a restarted node can try that block again. The note's key was the last position of the whole entry. Positions 5 to 16 of an entry of 5 to 28 were lost first, since they couldn't be spelled out. Then 17 to 28 were lost, under the same key, which replaced the first note. Once a peer had mended those, nothing pointed to the block. A hand-off and an erasure go by the same notes.

**Fix.** A note is of the range that was lost, and not of its entry.

**Test.** `TestABlockThatIsLostInTwoStepsIsTriedAgainForBoth` in `internal/capture/store`, which failed without the fix.

**Cost.** None. The format is unchanged.
