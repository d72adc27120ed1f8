# A jump took a late event for a repeat

**Status: fixed.** Found by the jump's audit, in `after_a_skip_and_then_such_a_change` 71000002 and 74000139.

**How it showed.** In those rooms a landing kept other own hashes than a round, and no answer changed. A room made from the cause did get a wrong one. b goes on without an event, restarts from a snapshot whose cut claims it, and much later applies it wrongly with no effect. That was named `skipped`, and `misapplied` by `--exhaustive`.

**Cause.** The collator took a lane's holes from its log's cut, which a restore sets anew. The pass keeps the lineage's. So the collator held one more comparison of own hashes to be due, and let the late event pass as a harmless repeat. The guess that a check had filled the hole was wrong: only a restore does.

**Could it hide a split?** No room agreed by it: the skip was already an incident, and the collator still made every comparison. It could give that incident the wrong kind.

**Fix.** A track has its lineage's holes. The audit was right, and is as it was.

**Test.** `TestAJumpSeesAnEventThatFillsAHoleWhichARestoreHasClaimed` in `internal/debug/verdict`, and `TestALandingKeepsTheOwnHashesThatASkipMakesWait` in `internal/lab/truth`. Both fail without the fix.
