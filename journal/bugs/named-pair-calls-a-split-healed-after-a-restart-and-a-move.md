# A named pair's split passed for healed after a restart and a move with no `from`

Status: fixed

**Found by** a model tester of the fixes to verdicts and ranges.

**How it showed.** The wrong replica restarted and then moved, with no event between. `bisect ROOM a b` called its lasting split healed, and agreed with `--since`. So it did after a rollback and a move, where a third replica held the same wrong state, and where the other named replica had once loaded the heir's.

**Cause.** A move was known only by a link to the log's last life. With no `from` the link may go to any place that held that state. And an heir that the query read, if only as a snapshot's source, passed for one that it compared.

**Fix.** `heirs` in `verdict/measure_leavers.go` counts every restore with no `from` of a log's last cut and state, and `followHeirs` follows each heir that isn't named. The split also lasts if the heir's lineage has a like one on the same event.

**Test.** `TestANamedReplicasSplitLastsOnItsHeir` in `internal/cli`. Of 3,894 named pairs in generated rooms with moves, 12 called a split healed although their heirs ended unequal, and 3 still do. In those the named replica had rolled the split back, and its heir made it anew, so no named log holds what lasts.

**Cost.** The second pass is made for those rooms too.

**What failed on the way.** To find the heir wasn't enough where it was linked to a third replica, since the second pass then has the split under that one's name.

**What is no bug.** In 50 of those pairs a split lasts that has healed in the whole room. The named logs end before it healed, and a pair's report is about those.
