# A dropped mark let a recorder vouch for lost records

**Found by.** A model tester of the fixes to membership.

**How it showed.** After `remove --lost` and an `add`, a recorder that had been cut off never learnt of the loss, and `bisect` agreed.

**Cause.** [A fix](old-lost-node-stops-moves-beside-a-dead-zone.md) set `Lost` back to zero, and recorders watch for it to rise.

**Fix.** `Lost` stays, and `Mended` says that it has been made up for.

**Test.** `TestAChangeDropsTheMarksThatTheNodesHaveMadeUpFor`. It failed without the fix, and the script now passes.

**Cost.** That earlier fix now takes level 2.
