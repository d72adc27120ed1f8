# An emptied node that filled up while it refilled made `admin add` wait for ever

Status: fixed

**Found by:** a model tester of the operator's tools

**How it showed:** Three equal disks were full, and one node lost its data. It reached its reserve before it had copied all, and never got ready. `admin add`, the way out, waited for it.

**Cause:** A move excused a full node from settling, but not from being ready.

**Fix:** A move doesn't wait for a node that is behind and takes no writes. It doesn't vote, so a new home counts it as the one node that it may do without, and copies from all the others. Its own removal still waits until it has refilled: what it has lost may have one copy, and its hand-off can't show otherwise.

**Test:** `TestAnEmptiedNodeThatIsFullHoldsUpOnlyItsOwnRemoval` in `internal/cluster/membership`. On real processes the node was ready 15 s after the new one had started, and the cluster saved again.

**Cost:** None.

**What failed on the way:** On paper, excusing it from every move. After its removal a full home would have settled without a record that only one other node had.
