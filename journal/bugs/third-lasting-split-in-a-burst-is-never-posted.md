# A third lasting split amid a burst of healed ones is never listed or posted

Status: fixed

**Found by.** A model tester of the sweeper's fixes.

**How it showed.** A `duplicate` that lasted was followed by 70 healed splits before the next visit, in a room that had two lasting ones already.

**Cause.** [The first fix](lasting-split-among-many-healed-is-never-listed.md) kept a place for only one.

**Fix.** Beside the newest 31, healed splits leave the list before any that lasts.

**Test.** `TestManyHealedSplitsDoNotHideThoseThatLast` in `internal/debug/verdict`.

**Cost.** Of over 31 incidents in a room between two visits, healed ones may not be posted, and of over 63 lasting ones the oldest aren't.
