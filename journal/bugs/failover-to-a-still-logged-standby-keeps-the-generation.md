# A failover to a standby whose table was still logged kept the generation (open in part)

**Found by** a model tester of the registry and the packages, in [the change that unlogged the table](registry-on-files-that-are-put-back-keeps-its-generation.md), before its release.

**How it showed.** Stop an asynchronous standby while only recorders of v0.6 have run, and then start newer ones. Let one load a room while the nodes are out of reach, go wrong and fall silent. Promote the standby. The room got `agree`, with no note.

**Cause.** The promoted table was logged, so it still had its row. A recorder took that for the upgrade, unlogged the table, and kept the generation.

**Fix.** Each answer gives the database's system identifier and timeline. A recorder that meets one generation under two of those replaces it, once for all recorders, before it answers. If its role may not, its calls fail and name the statement to run. A restored dump is noticed in the same way.

| Also weighed | Why not |
| --- | --- |
| Renew when a table that was unlogged is found logged | A recorder that has just started may unlog it first, and then nobody notices. |
| Renew whenever a table is unlogged after the first timeline | Every upgrade on a database that has ever failed over would take the registry from the running recorders of v0.6, and need a seal. |
| Undo the change | Any start on a snapshot would keep the generation again, and not only around an upgrade. |

**Tests.** `TestAFailoverToAStandbyFromBeforeTheUpgradeBeginsOneNewGeneration` and `TestARoleThatCantRenewAGenerationOnAnotherServerGivesNoAnswer` failed without the fix. The tester's script passes with it.

**Cost.** Each call has the database read its control file, which wasn't timed. A `pg_upgrade` under running recorders should now begin a new generation too, since it changes the identifier.

**Open.** It takes a call from a recorder that had used the old primary. Until then a new recorder answers under the old generation, and for good if all have restarted. The timeline in the generation's name had covered that. `TestOpenBugSoDoesOneThatNoRecorderOutlasts` is expected to fail.
