# A new recorder that ends in a fleet of v0.6 leaves the registry silent (open)

**Found by** a model tester of [the change that brought it](../a-generation-is-one-life.md).

**How it shows.** At level 4, one server runs the new release and ends cleanly, as a canary that is rolled back does. Closed rooms are then refused until `seal --silent-for`, or until another new recorder runs.

**Cause.** Its generation has an entry on the roll, which recorders of v0.6 can't read for.

**Why it stays.** Another new server may have a row that no node has read. An old recorder's reading doesn't say whether the database has lost it since, and to take its word [gave a false `agree`](old-recorder-vouches-for-a-lost-generation.md).

**Test.** `TestOpenBugACanaryThatEndsLeavesTheOlderFleetItsAnswers` is expected to fail.
