# An interrupted `replace` later dropped a live node

**Found by** a model tester of the fixes, on real processes.

**How it showed.** The node came back. The replacement of another, dead one then revoked it too, which stopped a cluster of three.

**Cause.** [The fix for `remove --lost`](interrupted-removal-later-drops-a-live-node.md) went by the mark of a loss, which `replace` doesn't set.

**Fix.** A change of a node's credential counts as deleting too.

**Test.** `TestAnInterruptedReplacementIsDroppedOnceItsNodeIsBack`, which failed without the fix.

**Cost.** While that node stays down, other changes are refused until the command is run again.
