# A failover kept the registry's generation

**Found by** a model that listed the manual's limits (B32).

**How it showed.** After a promotion of a lagging standby, or a `TRUNCATE`, rows were gone and the generation was the same. Only a manual step stood before a false `agree`.

**Fix.** The generation has the database's timeline and the table's file too. Both are left out while they are the first, so recorders of v0.6 and later ones share a generation on a database that has never failed over.

[The server's start](../a-generation-is-one-life.md) has since replaced the timeline.

**Cost.** A promoted server can't show that it was the synchronous standby. So every failover begins a new generation. Running recorders [take that up by themselves](../a-registry-on-the-roll.md#a-new-generation), and the old one needs a seal.

**Tests.** `TestAPromotionBeginsANewGeneration` and `TestTheGenerationChangesWheneverRowsMayBeLost` in `registry/postgres`.
