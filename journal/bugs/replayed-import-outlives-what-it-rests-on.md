# A hand-off and a crash left a copy that couldn't be read

**Found by** reading, after a model tester saw a node log "short records can't be spelled out" with no damage planted. That followed kills and a drain. Its data wasn't kept, so this is a cause that fits, and not one that was traced there.

**How it showed.** A node listed records as soundly held, and turned them into damage at their first read. Until then it counted as a copy: repair brought it nothing, and it acknowledged them if they were sent again. No record was lost, since the homes had been read before the hand-off.

**Cause.** A short block is imported only on what it rests on. But a replay files the last minute's imports again with no such check. If the room had been handed off meanwhile, the block came back without the older records. An import that was under way during the hand-off could do the same.

**Fix.** A store doesn't let go of a room while a short import of it is under way, or still in the write-ahead log. An erasure doesn't wait.

**Not covered.** An index that is built anew takes whatever blocks it finds. Repair then fills the holes before them.

**Test.** `TestAHandOffAndACrashLeaveNoCopyThatCannotBeRead` in `internal/capture/store`.

**Cost.** Such a room's hand-off ends up to about a minute later.
