# A node started on another node's data

Status: fixed

**Found by:** a model tester of the operator's tools

**How it showed:** On another cluster's data a node spread foreign runs to its peers. On a peer's data it voted without catching up.

**Cause:** Nothing in `data/` said whose it was.

**Fix:** `data/owner` names the cluster and the node, with a checksum. A node refuses another's folder before it opens anything, and names a folder that has no such file.

**Test:** `TestANodeRefusesDataThatIsNotItsOwn` in `internal/capture/node`.

**Cost:** None.

**What failed on the way:** Nothing.

## A backup of an earlier release

It has no such file, so any node started on it.

**Fix:** Such a folder is judged by its content, before the node listens. A node notes the wear of every node but itself, so a folder with a note of this node is a peer's. One that lacks a note of some peer may be that peer's from before this node joined, and counts as an old disk. The node also asks its peers about the folder's first 512 rooms. If a ready home answers and no peer knows any of their runs, the folder is another cluster's. That can be wrong where all those runs have been forgotten, so an empty `data/owner` overrules it.

**Test:** `TestAnEarlierReleasesBackupIsKnownByItsContent` and `TestAPeersBackupFromBeforeANodeJoinedIsNotTakenForUpToDate` in `internal/capture/node`.

**Cost:** The first start on such a folder waits up to 3 s for a peer that hangs. A folder that is refused has been opened, so its index is of this release.

## The same backup, started before its peers

With no peer ready the node took the folder for its own, and its peers copied the foreign runs when they came.

**Fix:** Until it can tell, such a node only answers its peers' questions: it takes no part in repair, saves nothing, and doesn't vote. It asks five times a second. The data is its own once a peer knows one of its runs, or all but one have answered and none of those has a room. If a ready home or all peers know none, it stops with the refusal.

**Test:** `TestAnotherClustersOldBackupThatStartsFirstReachesNoPeer`, and for the opposite cases `TestAnEarlierReleasesDataStartsOneNodeAtATime`, in `internal/capture/node`.

**Cost:** At the upgrade a node waits for a peer that shares a run with it. Backups of very different ages that share none need the empty `data/owner`.

**What failed on the way:** On paper, withholding its witness too: two emptied peers would then start as a new cluster beside the only copy.

## In a cluster of two

Such a node answered while its peer was down, since one node may be lost. No wording makes another cluster's records true, so it waits there too. `TestNoNodeCanTellItsOwnOldBackupFromAnothersWhileItsPeerIsDown` starts two clusters' nodes on the same bytes, and both are unavailable. If the peer is gone for good, the empty `data/owner` ends the wait. A backup that is put into a cluster whose other nodes are empty is still taken for that cluster's: that is how one is restored.
