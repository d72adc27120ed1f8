# An emptied node and a new one answered for the whole cluster

Status: fixed

**Found by:** a model tester of the nodes and the operator's tools

**How it showed:** `c` was added to `a` and `b`. When it started, `b` was down and `a` had come back from its first folder. Both were ready, and a saved room was "no such room".

**Cause:** A node with no past takes itself for new once all its peers but one know nothing of it. Here that was one peer, which was itself new.

**Fix:** A witness says whether it is new or behind. A node with no past that hasn't heard every peer needs one that is neither. A peer that has filled holds what was saved before, and would have met the node if that had saved anything with it since.

**Test:** `TestAnEmptiedNodeAndANewOneDoNotAnswerForTheCluster` in `internal/capture/node`.

**Cost:** None.

**What failed on the way:** Taking every node but the map's last for one that has run, since a move waits for all nodes. A test adds two at once. Going by the map that the node started from fails at its next restart, when it has stored the newer one.

## Two first folders of three

If a cluster of three had never moved a room, and two of its nodes started with their first folders while the third was down, they answered as a new cluster. Under the first map each counted as filled, and so vouched for the other. Their disks are those of a first start with one node missing.

**Rule:** No minority speaks for the cluster. A node with no past vouches for no peer until it has joined, so a cluster begins only once one node has heard all the others. Both pasts are `unavailable`, and save nothing.

**Test:** `TestTwoFirstFoldersWaitForTheThirdNodeAsAFirstStartDoes` plays both, and shows that the two take the records back once the third returns.

**Cost:** A cluster's first start needs every node, once.
