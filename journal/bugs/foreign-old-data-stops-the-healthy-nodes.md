# A node on another cluster's old data told its sound peers that their disks were old

Status: fixed

**Found by:** a model tester of the fixes to the nodes. It came with [keeping such data apart](foreign-data-folder-accepted.md).

**How it showed:** The node started first, and exited as it should. Its two peers then waited for it to refill from, and nothing was saved or answered.

**Cause:** While its data was in doubt it still served as a witness, with the wear of the other cluster's nodes of those names.

**Fix:** Until its data is proved it says so, and only whether the caller has a past. That counts against an empty disk alone, and the node isn't counted as heard.

**Test:** `TestAnotherClustersOldBackupThatStartsFirstReachesNoPeer` in `internal/capture/node`, whose other cluster is now the more worn.

**Cost:** One optional field in a witness's reply.
