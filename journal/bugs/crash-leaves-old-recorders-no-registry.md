# In an upgrade, a crash of the database left recorders of v0.6 with no registry

**Found by** a model tester of the registry, in [the change that unlogged its table](registry-on-files-that-are-put-back-keeps-its-generation.md), before its release.

**How it showed.** The table was unlogged, only recorders of v0.6 ran, and PostgreSQL crashed. The manual's `UPDATE` and a restart did nothing. Loads failed while the nodes were out of reach, until a newer recorder started.

**Cause.** Recovery empties the table. v0.6 inserts its row only when it creates the table, and the manual's statement updated no rows.

**Fix.** `NewGeneration` and the manual's statement insert the row if it is missing, and the changelog says to run that before the restart. It stays a manual step, since v0.6 can't be changed.

**Test.** `TestTheManualStepGivesTheLastReleaseAGenerationAfterACrash` found no row without the fix. The tester's script passes with the new statement in place of the old.

**Cost.** None.
