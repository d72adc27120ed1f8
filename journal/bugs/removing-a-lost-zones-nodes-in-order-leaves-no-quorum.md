# Removing a lost zone's nodes in order left no quorum

**Found by.** A model tester of the admin commands.

**How it showed.** After its last active node had gone, no command could change the map.

**Cause.** The new map counted nodes again, and nothing held it against those that were up.

**Fix.** `remove --lost` refuses unless those are a quorum of the new map, and names the nodes to remove first.

**Test.** `TestALostZoneCanBeRemovedFromEveryLayout`. It failed without the fix, and the script now passes.

**Cost.** None.
