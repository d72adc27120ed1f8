# An `order` split is named as a `duplicate` or a skip after a move with no `from` or `except`

Status: fixed

**Found by.** A model fixer, with a model tester's generator of rooms.

**How it showed.** A replica moved while a parent was late, and that parent doesn't commute with an event that it had. The parent was named as a `duplicate` on the heir, or as skipped by the old log, and not as an `order` split.

**Cause.** The restore's cut claims the parent, and another replica that had it held the same state, so the heir is linked to that one. An heir that really loaded that state and repeated the parent leaves the same records.

**Fix.** Two premises of [the gate](../the-gate.md): no restore that may be a log's move applies its skipped event, and no restore before a duplicate fits a place that lacked the event. The answer is `undecided`. `from` or `except` decides it.

**Test.** `TestAMoveThatFitsAnotherReplicaIsUndecidedIfItsParentChangesTheState` in `internal/debug/verdict` plays both pasts.

**Cost.** One heir with no `from`, for two logs that end with the same hole, is `undecided` too.
