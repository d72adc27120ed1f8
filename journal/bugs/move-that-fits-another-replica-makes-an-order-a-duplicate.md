# An `order` split is named as a `duplicate` or a skip after a move with no `from` or `except`

Status: open

**Found by.** A model fixer, with a model tester's generator of rooms.

**How it showed.** A replica moved while a parent was late, and that parent doesn't commute with an event that it had. The parent was named as a `duplicate` on the heir, or as skipped by the old log, and not as an `order` split.

**Cause.** The restore's cut claims the parent, and another replica that had it held the same state, so the heir is linked to that one. An heir that really loaded that state and repeated the parent leaves the same records.

**Fix.** None was tried. Either `from` or `except` decides it.

**Test.** `TestOpenBugAMoveThatFitsAnotherReplicaMakesAnOrderADuplicate` in `internal/debug/verdict`, which is expected to fail.

**Cost.** None known.
