# A registry that was restored from a dump kept its generation

**Found by** a model tester of the registry.

**How it showed.** Restore a plain `pg_dump` on a fresh server, and use that. Dump it in turn. Let a server load a room while the nodes are out of reach, go wrong and fall silent. Lose the database, restore the second dump on a fresh server, and restart the other servers. The room got `agree`, with no note.

**Cause.** A logical restore is no recovery, and a dump has the rows of unlogged tables. Only the number of `splitpoint_runs` was left to differ, and fresh servers hand numbers out in one order.

**Fix.** [A generation lasts one life of the database](../a-generation-is-one-life.md). That page has the cost.

**Test.** `TestNoRestoreOfADumpContinuesAGeneration`. Its first half was the test that was expected to fail.
