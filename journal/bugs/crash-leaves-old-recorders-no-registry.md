# In an upgrade, a crash of the database left recorders of v0.6 with no registry

**Found by** a model tester of the registry, in [the change that unlogged its table](registry-on-files-that-are-put-back-keeps-its-generation.md), before its release.

**How it showed.** The table was unlogged, only recorders of v0.6 ran, and PostgreSQL crashed. The manual's `UPDATE` and a restart did nothing. Loads failed while the nodes were out of reach, until a newer recorder started.

**Cause.** Recovery empties the table. v0.6 inserts its row only when it creates the table, and the manual's statement updated no rows.

**Fix.** [A generation lasts one life of the database](../a-generation-is-one-life.md), so newer recorders leave v0.6's table as it is, and never change its row. A first fix had only mended the manual step.

**Test.** `TestTheLastReleaseKeepsItsRegistryThroughACrashAndIsAnsweredFor`.

**Cost.** Recorders of v0.6 notice no failover, as in their own release.
