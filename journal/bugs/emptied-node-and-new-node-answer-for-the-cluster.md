# An emptied node and a new one answered for the whole cluster

Status: fixed, with a residue

**Found by:** a model tester of the nodes and the operator's tools

**How it showed:** `c` was added to `a` and `b`. When it started, `b` was down and `a` had come back from its first folder. Both were ready, and a saved room was "no such room".

**Cause:** A node with no past takes itself for new once all its peers but one know nothing of it. Here that was one peer, which was itself new.

**Fix:** A witness says whether it is new or behind. A node with no past that hasn't heard every peer needs one that is neither. A peer that has filled holds what was saved before, and would have met the node if that had saved anything with it since.

**Test:** `TestAnEmptiedNodeAndANewOneDoNotAnswerForTheCluster` in `internal/capture/node`.

**Cost:** None.

**What failed on the way:** Taking every node but the map's last for one that has run, since a move waits for all nodes. A test adds two at once. Going by the map that the node started from fails at its next restart, when it has stored the newer one.

**Residue:** If a cluster of three has never moved a room, and two of its nodes start with their first folders while the third is down, they answer as a new cluster until it returns. It is shown by `TestOpenBugTwoFirstFoldersAnswerAsANewCluster` in `internal/capture/node`. Their disks are those of a first start with one node missing, which must be answered. `TestTwoFirstFoldersAreTheTwinOfAFirstStartWithANodeLost` plays both pasts, compares all that the two start from, and shows that they take the records back once the third returns.
