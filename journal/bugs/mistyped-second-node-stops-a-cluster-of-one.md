# A mistyped address in `admin add` stops a cluster of one

Status: open

**Found by.** A model tester of the cluster, by reading. It was then shown on the program.

**How it showed.** After `admin add` with a wrong port, the first node neither saved nor answered, and `remove --lost` and `replace` both failed for want of a majority.

**Cause.** A change to a map of two nodes needs both, and the second can't be reached at its address.

**Fix.** None was tried. Every choice under such a map needs the first node's vote, so that vote alone could decide a change that only takes out a node which it has never heard from. Until then, make the wrong address reach the new node, as by a port forward, and add a third.

**Test.** `TestOpenBugAMistypedSecondNodeCanBeTakenOutAgain` in `internal/cluster/membership`, which is expected to fail.

**Cost.** None known.
