# A new recorder that ends in a fleet of v0.6 leaves the registry silent (open)

**Found by** a model tester of [the change that brought it](../a-generation-is-one-life.md).

**How it shows.** At level 4, one server runs the new release and ends cleanly, as a canary that is rolled back does. Closed rooms are then refused until `seal --silent-for`, or until another new recorder runs.

**Cause.** Its generation has an entry on the roll, which recorders of v0.6 can't read for.

**Why it stays.** Another new server may have a row that no node has read. An old recorder's reading doesn't say whether the database has lost it since, and to take its word [gave a false `agree`](old-recorder-vouches-for-a-lost-generation.md).

**Tried.** An old recorder's reading counted for the generation only while the roll had no newer recorder, and no other generation. The tester's script then agreed. Rooms were still refused after a failover, if the nodes had heard the lost row's server or the next generation.

But the nodes see just the same if the canary ends, a new server that no node hears writes a row, and a failover loses it. So any rule that agrees after the canary agrees there too, unless the operator has run the `UPDATE` that v0.6 asks for. A fleet that never had a canary runs that risk already, and so does one that seals. The refusal was kept, so that an operator chooses it. Step 7 of the upgrade says so.

Two facts could tell those pasts apart, and were only weighed. A row in an unlogged child of the table would show an old recorder's reading to be of the same life, but needs a new schema and rights. Or the last new recorder could retire its generation, if the next one then loaded nothing until it had reached a node. That would fail loads which the registry is there to allow.

**Tests.** `TestOpenBugACanaryThatEndsLeavesTheOlderFleetItsAnswers` is expected to fail. `TestAnOlderFleetHidesNoRowThatIsLostAfterACanary` is its twin.
