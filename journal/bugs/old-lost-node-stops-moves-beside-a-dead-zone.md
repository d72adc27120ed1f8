# An old loss stopped moves beside a dead zone

**Found by.** A model tester of the admin commands.

**How it showed.** A node that was added there never settled.

**Cause.** `Lost` never left the map, so a new node waited for every other.

**Fix.** [The next move marks it as mended](third-zone-is-never-counted-until-the-next-move.md).

**Test.** `TestAChangeDropsTheMarksThatTheNodesHaveMadeUpFor`. It failed without the fix, and the script now passes.

**Cost.** It takes level 2.
