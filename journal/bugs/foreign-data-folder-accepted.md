# A node started on another node's data

Status: fixed, with a residue

**Found by:** a model tester of the operator's tools

**How it showed:** On another cluster's data a node spread foreign runs to its peers. On a peer's data it voted without catching up.

**Cause:** Nothing in `data/` said whose it was.

**Fix:** `data/owner` names the cluster and the node, with a checksum. A node refuses another's folder before it opens anything, and names a folder that has no such file.

**Test:** `TestANodeRefusesDataThatIsNotItsOwn` in `internal/capture/node`.

**Cost:** A backup from before this release has no such file, and so is taken for the node's own.

**What failed on the way:** Nothing.

**Residue:** A backup of a node's data from before this release doesn't say whose it is, so any node starts on it. It is shown by `TestOpenBugAnEarlierReleasesBackupPassesForAnyNodes` in `internal/capture/node`.
