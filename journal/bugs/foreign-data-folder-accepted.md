# A node started on another node's data

Status: fixed, with a residue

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

**Residue:** Another cluster's backup from release 34e9928 or before doesn't say whose it is, so a node of the same name starts on it if none of its peers is ready. It is shown by `TestOpenBugAnotherClustersOldBackupPassesWhileAllPeersAreDown` in `internal/capture/node`. The first node to start after an upgrade, or after all are put back, is in the same place and must start, or its peers would wait for it as it does for them.
