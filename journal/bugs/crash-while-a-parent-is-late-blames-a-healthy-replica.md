# A crash while a parent is late blames a healthy replica

Status: fixed

**Found by** a model tester of the core.

**How it showed.** A replica applied a child before its parent, crashed, restored its last snapshot and then applied both. It was named and listed for `skipped`.

**Cause.** A hole at the end of a lineage was excused only if a restore went on from that very record. The campaign missed it: no scenario had both late parents and restores, and its judge took every such hole for a skip too.

**Fix.** One rule, in `verdict/late_parents.go`, replaces the two for moves and for bounds. A hole is no skip if each lineage that has it goes on to apply the event by a record of its own, after any restores that didn't bring it. A copy that stays without the event keeps the skip.

**Test.** `TestAParentThatComesAfterARollbackIsNoSkip` in `internal/debug/verdict` fails without the fix, and `TestASkipLastsInACopyThoughItsSourceRollsBack` has the opposite case. The campaign has the scenario `parents_that_come_late_among_lives`. The find's script passes.

**Cost.** An event that really was dropped, and that the replica applies after a rollback, is no longer named as a healed skip. The records are those of a late parent.

**What failed on the way.** Cuts alone miss the event where a restore's cut claims its holes, so the pass's own cuts are asked too. A resync whose snapshot brings the parent is still named: it leaves the records of a skip that was repaired.
