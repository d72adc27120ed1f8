# An old recorder saved in one zone until the upgrade

**Found by** a model tester, on real processes.

**How it showed.** Before `admin upgrade`, two nodes of one zone acknowledged a recorder of cfadaba.

**Cause.** Nodes held it to two zones only from level 1.

**Fix.** They do so at any level.

**Since then** nodes serve no recorder that counts only nodes, and the fix and its test are gone. `TestAProgramThatIsTooOldIsRefusedAtAnyLevelOfTheMap` holds them to that.

**Cost, and what is left.** Nodes that still run cfadaba don't.
