# An unnamed replica's gap hid an earlier bad load

**Fixed.** A later culprit.

**Found by.** One in 1,200 of the registry's schedules, though it takes no registry.

**How it shows.** a misapplies u:2. b later loads a spoiled snapshot of u:1, with no `from`. c has a gap. Asked about a and b, `bisect` names u:2, and once c's records have come, b's drift.

**Cause.** The snapshot may have been made in c's gap, so it has no source. `doubtUnsourcedLoads` refuses for such a one, but gave up if any log had a gap. A compared log's gap refuses by itself. An unnamed one's doesn't.

**Fix.** It still applies if only logs that the question leaves out have gaps.

**Test.** `TestAnUnnamedReplicasGapHidesNoEarlierBadLoad`, which failed without the fix.
