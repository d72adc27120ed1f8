# A registry on files that were put back kept its generation (open in part)

**Found by** the model that fixed [a wider bug](failover-keeps-the-registrys-generation.md) (the rest of B32).

**How it showed.** PostgreSQL started on a volume's snapshot. Later rows were gone, and nothing told the recorders. If a row's server was silent and no node had its run, its room could get `agree`.

**Cause.** To the database such a start is a recovery from a crash, which kept the generation.

**A first fix** kept the generation in an unlogged table, which every recovery empties. A copy of a database that was shut down starts with no recovery.

**Fix.** [A generation lasts one life of the database](../a-generation-is-one-life.md). Such a copy continues the life that ended with it, but not the later one that wrote the row, and the nodes remember that one.

**Tests.** `TestFilesThatArePutBackDontContinueTheLifeThatTheyLack`, whose second case was expected to fail, and `TestTheNodesRememberAGenerationThatACopyLacks`.

**Open: a twin.** The nodes can't remember a life that they never heard of. It takes all of these: a copy at a clean shutdown, no recorder in touch with a node for the whole next life, a server that starts in it and never reaches a node, and the copy put back. The nodes and the database then hold just what they would after a plain restart. `TestOpenBugAndOneThatTheyNeverHeardOf` is expected to fail.

Two things would end it, and neither was taken. No restart could count as continued, so that each needs a seal. Or such a server's loads could fail, so that a site which comes back from a power-down serves no room before its capture nodes are up.
