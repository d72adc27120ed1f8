# A node that was off hid a restore of the others

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** Three nodes were restored beside a drained one that had been off. Rooms agreed over the splits that were lost.

**Cause.** A loss was suspected only if every node had fallen behind.

**Fix.** It is suspected whenever two nodes that can save together have yet to refill.

**Test.** `TestANodeThatWasOffHidesNoRestoreOfTheOthers`.

**Cost.** After two disks are lost at once, answers that a lost run could change are refused, even if a third node had everything, until `admin confirm --nothing-lost`.
