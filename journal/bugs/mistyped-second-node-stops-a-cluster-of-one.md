# A mistyped address in `admin add` stops a cluster of one

Status: fixed

**Found by.** A model tester of the cluster, by reading. It was then shown on the program.

**How it showed.** After `admin add` with a wrong port, the first node neither saved nor answered, and `remove --lost` and `replace` both failed for want of a majority.

**Cause.** A change to a map of two nodes needs both, and `admin` looked for the second only at the wrong address.

**Fix.** `replace` looks for the node at the address that it is given. If it proves its credential there, it votes, and only its address changes. Until then the cluster stays stopped, and records wait in their spools.

**Test.** `TestAMistypedAddressOfTheSecondNodeIsMendedByReplace` in `internal/cluster/launch`, on real processes. The find had no script.

**Cost.** None known.

**What failed on the way.** The first idea, which the earlier expected-to-fail test asked for, was to let the first node alone take out one that it has never heard from. A node with a mistyped host dials the first and is heard, so that would miss the usual case. Without the condition, a node that is merely cut off would go on answering from old data. `TestOneNodeOfTwoCannotTakeTheOtherOut` now forbids it. A second try replaced the credential too, and the running node could then write its old one over the new folder's.
