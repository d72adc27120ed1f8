# A drain never ended beside a dead fourth zone

**Found by.** A model tester of the admin commands.

**How it showed.** It moved the rooms, then waited without naming the dead node.

**Cause.** Whether a move may begin, and whether a node may let go, had different rules.

**Fix.** Both waits ask `MayEmpty`, which is the rule for letting go.

**Test.** `TestADrainThatCouldNotEndWaitsForTheDeadNodeFirst`. It failed without the fix, and the script now passes.

**Cost.** Such a drain waits for the dead node.
