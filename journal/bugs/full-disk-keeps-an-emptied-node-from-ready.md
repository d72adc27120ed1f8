# One full disk kept an emptied node from ever being ready, and so from being removed itself

Status: fixed

**Found by:** a model tester of the nodes and the operator's tools

**How it showed:** In a cluster of four, the emptied node had copied everything and stayed behind. `admin remove` of the full one waited for it.

**Cause:** As a spare, such a node is ready only once all the others have repaired each other, and a full one never ends a round.

**Fix:** A node whose disk takes no writes is left out of that. A partition is ready if two of its homes have had their round, since whatever the emptied node had acknowledged is then on two nodes again. Where that isn't so, with two copies or two full disks, the node says `refilled`, and moves don't wait for it. It doesn't vote there meanwhile, and counts as the one node that a new home may do without.

**Test:** `TestAnEmptiedNodeDoesNotWaitForAFullOneWithoutEnd` in `internal/capture/node`, and `TestAMoveDoesNotWaitForANodeThatWaitsForIt` in `internal/cluster/membership`.

**Cost:** None.

**What failed on the way:** Nothing.
