# A rollback after a mended drift was listed as healed

**Found by** a model tester of the sweeper.

**How it showed.** A listed drift healed when a script set its key on both replicas. One of them then restarted from an older snapshot. They differed for good, and `bisect` said so, but `splits` had only the healed row, and nothing paged.

**Cause.** Both changes then lay in one incident, of which only the first split has a row. Its healing had become unknown, which doesn't undo a row's `healed`.

**Fix.** If every row of a room has healed, a split with no row that is proved to last gets the room listed as differing.

**Cost.** Such a listing asks for the healing of each split that doesn't seem healed.

**What is left.** The later change gets no row of its own. `bisect` names it.

**Test.** `TestARollbackPastAMendedDriftLeavesNoRoomListedAsHealed` in `internal/debug/verdict`.
