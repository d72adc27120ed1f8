# `--quick --since` names a split from before the range

Status: fixed

**Found by.** The on-call rig's `ways_of_asking`, at seed 15000.

**How it showed.** `--quick` named a real drift where the full query refused as `earlier`.

**Cause.** Bisection compares two replicas. The split lay across the bound for those two, and wholly before it for two others.

**Fix.** If any record of the culprit precedes `--since`, the full query answers.

**Test.** `TestBounds` in `internal/cli`, "a split that two replicas show before --since".

**Cost.** Such a query takes as long as one without `--quick`.
