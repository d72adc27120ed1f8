# An interrupted `remove --lost` later dropped a live node

**Found by.** A model tester of the operator's tools.

**How it showed.** The command was killed after one vote, and its node came back. The removal of another, dead node then completed it too. With two copies, six rooms lost records.

**Cause.** Giving up a node's copies didn't count as deleting, so any later change completed it.

**Fix.** It counts. Only its own command completes it, and another drops it.

**Test.** `TestAnInterruptedLossIsDroppedOnceItsNodeIsBack`, which fails without the fix.

**Cost.** While that node stays down, other changes are refused until the command is run again.
