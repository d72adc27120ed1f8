# A link that was stored behind a gap is taken for a restore

**Found by** CI, in schedule 1057300199 of the fault simulation, which showed it in 9 runs of 500.

**How it showed.** `bisect` panicked on a nil pointer, in a room with damaged blocks.

**Cause.** The sweeper stores how each life began. It had seen positions 17 to 28 as missing, and stored a link for the life after them. A later reader could read those, and lacked only 1 to 16. It took the link at 28 for a check with a cut, which is the only other way in which a life begins behind a gap, and so took an event for a restore.

The same mistake had a quiet form. If the record that came back was a restore, its life kept the gap's link, which names no source. Its lineage then ended there for good.

**Fix.** A link already said when it was made at the floor of retention, with no look at its record. It now says so after a gap too, in the same bit, and is dropped unless the reader's log resumes at that very position. A nil check in the function that panicked would have hidden both forms.

**Test.** `TestALinkThatWasStoredBehindAGapIsDroppedOnceItsRecordIsBack` in `internal/debug/lineage`. Both forms failed without the fix.

**Cost.** One search of a log's missing ranges for each such link. The format is unchanged.
