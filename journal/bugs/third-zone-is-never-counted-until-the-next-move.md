# A third zone was never counted until the next move

**Found by.** A model tester of the admin commands.

**How it showed.** Long after a zone had been activated, a dead zone held up every change.

**Cause.** Only a move with all nodes up cleared `Unspread`.

**Fix.** Any move or `remove --lost` first clears it, and marks any loss as mended, if the nodes that answer have settled and are homes enough for every room.

**Test.** `TestAChangeDropsTheMarksThatTheNodesHaveMadeUpFor`. It failed without the fix. The script drains a last node with no `--give-up-zones`, so it passes only with that flag added.

**Cost.** One more version of the map.
