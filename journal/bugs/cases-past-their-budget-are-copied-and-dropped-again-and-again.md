# Nodes copied dropped cases back and forth

**Found by** a model reader of the code, with no script.

**How it showed.** With the budget full, each round fetched cases that the next trim dropped.

**Cause.** A copy heeded only the age limit.

**Fix.** A node copies only what all its limits would let it keep.

**Test.** `TestANodeCopiesNoCaseThatItsBudgetWouldDrop`. A model tester later showed it on a cluster, and that script passes.

**Cost.** A bucket with something to copy goes through all labels. Nodes with full budgets may keep slightly different sets.
