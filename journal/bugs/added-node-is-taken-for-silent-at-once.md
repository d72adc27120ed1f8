# An added node was taken for silent at once

**Found by.** A model tester of the admin commands.

**How it showed.** Its rooms were taken over within a second.

**Cause.** An unheard peer's silence was the node's own uptime.

**Fix.** It counts from when that credential came into the map.

**Test.** `TestASilenceCountsFromANodesListingOrItsDisksFailure`. It failed without the fix, and the script now passes.

**Cost.** None.
