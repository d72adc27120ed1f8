# An upgrade left a silent registry

**Found by** a model tester of the registry's fixes (X22).

**How it showed.** If the database had ever failed over, or the table had had a `TRUNCATE`, healthy rooms were refused once the last recorder of v0.6 had ended, until `seal --silent-for`.

**Cause.** The two releases named one table differently, and no new recorder read under the old name.

**Fix.** [A generation lasts one life of the database](../a-generation-is-one-life.md), and each continues the name that v0.6 gives the table.

**Tests.** `TestTheLastReleaseKeepsItsRegistryThroughACrashAndIsAnsweredFor`, on a table that was truncated, and `TestAGenerationThatIsContinuedNeedsNoSeal`.

**Cost.** The rows of v0.6's recorders are as safe as v0.6 made them: after a loss, its manual's step is needed.
