# A registry that nobody could read was taken for empty

**Found by** a model tester of the packages (Z8).

**How it showed.** All servers stopped. A new one reached PostgreSQL and no node, loaded a room by a row, and misapplied an event. `bisect` agreed.

**Cause.** `ruleOutStrangers` learnt of registries only from the recorders on the roll, and dropped a failed read's error.

**Fix.** From level 4 [a registry has an entry on the roll](../a-registry-on-the-roll.md). While it can't be read it is a silent recorder.

**Cost.** With the database down or no server running, whatever a silent recorder refuses is refused. Turning a registry off, and each new generation, takes a `seal --silent-for`. At level 3 the bug remains.

**Tests.** `TestTheNodesRememberARegistryThatNoServerIsLeftToRead`, `TestASealGivesARegistryUpUntilItIsUsedAgain` and `TestATenantsRegistryBearsOnlyOnItsOwnRooms`. `TestADeadRegistryRefusesAtOnceThoughAllAreHeard` replaces a test that demanded `agree` there.
