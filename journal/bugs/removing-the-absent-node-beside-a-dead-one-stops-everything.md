# Removing the absent node beside a dead one stopped everything

**Found by.** A model tester of the admin commands.

**How it showed.** Every room was refused, and no log opened.

**Cause.** `remove --lost` always noted a loss, after which settling takes every node.

**Fix.** It notes none for a node that takes no records, once settled homes can save every room without it.

**Test.** `TestALossIsNotedUnlessTheNodesRoomsAreSeenElsewhere`. It failed without the fix, and the script now passes.

**Cost.** The command first asks every node for its status. Removing an active node beside a dead one still refuses rooms, rightly.
