# After a sweeper's restart and then the nodes', `splits` listed nothing

**Found by** a model tester of the operator's steps, on the upgrade's way back.

**How it showed.** "0 splits in 0 rooms", with exit 0, beside lasting ones, for up to five minutes.

**Cause.** A new sweeper took over the last one's notices without counting them as its own news. Its serial stayed at zero, so a node that came back with an empty board seemed up to date.

**Fix.** Every notice that a file takes raises the serial.

**Test.** `TestAnInheritedFindingReachesARestartedNode`.

**Cost.** A sweeper sends the notices that it inherits once to each of their homes.
