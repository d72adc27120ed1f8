# A seal with a parent in flight gets every later range refused

Status: fixed

**Found by.** A model tester of the later fixes to verdicts.

**How it showed.** The sealed replica was replaced under another name. The healthy room was refused as `gap`, even with a `--since` long after it had gone.

**Cause.** [A fix](seal-turns-an-old-skip-into-agree.md) refused for any young hole at a seal, whatever the range.

**Fix.** A hole counts for nothing if its lineage is out of use and has no event in the range.

**Test.** `TestASealedHoleRefusesOnlyRangesThatItsReplicaHasAPartIn` in `internal/debug/verdict`. The find's script passes.

**Cost.** With no `--since` the room is still refused until that log expires, unless the other replicas are named.
