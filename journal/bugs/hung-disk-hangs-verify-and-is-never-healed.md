# A hung disk hung `verify`, and was never healed

**Found by.** A model tester of the admin commands.

**How it showed.** Its rooms kept two copies, and `verify` printed nothing.

**Cause.** The node answered its peers from memory, and `verify` trusted the connection.

**Fix.** A node asks itself for its status, and tells its peers how long that has hung or shown a broken disk. They count that as silence. `verify` gives up on a node that gives no status.

**Test.** `TestASilenceCountsFromANodesListingOrItsDisksFailure`. It failed without the fix, and the script now passes. Only the script covers `verify`'s part.

**Cost.** A status every ten seconds.
