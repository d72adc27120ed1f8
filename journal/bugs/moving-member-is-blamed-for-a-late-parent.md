# A member that is between servers is blamed for a late parent

**Found by** a model tester of the core, in two forms, with no fault.

**How it showed.** A parent was a second late when its replica closed its log for a restart or a move, while running peers still listed it. `bisect` named it as `skipped` at once, and said `agree` a few seconds later. That took a later write to the parent's key, or an earlier move under a new name.

**Cause.** The rule that a listed member may yet get its parent looked only at the log in which the hole arose, and only if the skip hadn't healed.

**Fix.** It now follows the hole along its lineage, to each log that has no writer and ends without the event. Whether the states happen to be equal again plays no part.

**Test.** `TestAMemberThatIsBetweenServersInAYoungHoleIsNotBlamed` in `internal/debug/verdict`. Three of its four rooms failed without the fix, and both of the tester's scripts now pass.

**A third form** was found by a model tester of that fix. A joiner shared the hole, and one of the two was between servers. The question waited, and saw the running one get the parent. But the review then took a hole at the end of any running log to have lasted, and the closed one was blamed. It is now told what came during the wait. `TestAParentThatComesToOneHolderOfAHoleConvictsNoOtherThatIsBetweenServers` failed without that, and the tester's script passes.

**Cost.** A real skip in a replica's last ten seconds is refused as `unflushed` in those forms too, until the replica returns or its peers list the members without it.
