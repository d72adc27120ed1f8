# The sweeper begins a small room again for ever

**Status: fixed.** Found by a model developer, when [a stricter gate](numbered-late-log-convicts-a-healthy-replica.md) made a test hang.

**How it showed.** Each visit of a room of a few records asked for another, though no record came.

**Cause.** The room had a snapshot that fits none of its sources, so a visit can't follow its logs, and resumes from the stored marks. It had none: its state was large for the work done, and its listing was blank, so nothing had been worth saving. So each visit began at the start. That counted as growth, and a growing room's state waits to be saved. The gate only made the listing blank.

**Fix.** A visit that couldn't follow the logs saves its state if the room has none stored.

**Test.** `TestTheSweeperComesToRestInASmallRoomThatItCannotFollow`, which fails without the fix.

**Cost.** One small write, for a room whose first visit made none.
