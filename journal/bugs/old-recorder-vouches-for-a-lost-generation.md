# An old recorder vouched for a lost generation

**Found by** a model tester of the registry's fixes (X21).

**How it showed.** While one recorder of v0.6 ran, a failover that lost a new recorder's row gave `agree` over a split.

**Cause.** Only the new recorders' name for the generation had the timeline. The old one didn't see the promotion, and went on answering the nodes' reads.

**Fix.** [A generation lasts one life of the database](../a-generation-is-one-life.md), so the two releases never share a name, and an old recorder answers for no new one. That replaced a first fix, in which a promotion emptied the table.

**Tests.** `TestAPromotionBeginsANewGeneration` and `TestRunningServersTakeUpANewGeneration`.
