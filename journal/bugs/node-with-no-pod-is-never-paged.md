# A node with no pod paged nobody

**Found by.** A model tester of what the product assumes of outside things.

**How it showed.** No alert was pending, and the dashboard showed no node down.

**Cause.** Both went by `up`, which a target that has gone lacks.

**Fix.** Nodes count their silent peers, and a rule pages when all miss one.

**Test.** `deploy/alerts_test.yml`. It failed without the fix, and the script now passes.

**Cost.** None.
