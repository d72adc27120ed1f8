# A failover to a standby whose table was still logged kept the generation

**Found by** a model tester of the registry and the packages, in [the change that unlogged the table](registry-on-files-that-are-put-back-keeps-its-generation.md), before its release.

**How it showed.** Stop an asynchronous standby while only recorders of v0.6 have run, and then start newer ones. Let one load a room while the nodes are out of reach, go wrong and fall silent. Promote the standby. The room got `agree`, with no note.

**Cause.** The promoted table was logged, so it still had its row. A recorder took that for the upgrade, unlogged the table, and kept the generation.

**A first fix** had a recorder renew a generation that it met on two installations or timelines. That failed if all recorders had restarted.

**Fix.** [A generation lasts one life of the database](../a-generation-is-one-life.md), which replaced that. Its page has the cost.

**Test.** `TestAFailoverToAStandbyFromBeforeTheUpgradeContinuesNothing`, in which no recorder outlasts the failover. It was expected to fail.
