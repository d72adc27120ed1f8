# After a restore of all nodes, a live recorder's closed run was lost with no gap

Status: fixed; the residue is a limit

**Found by** a model tester of the cluster and its backups.

**How it showed.** A server recorded ten events after the backup, and closed the log. All nodes were put back, and it went on. `bisect` named a healthy replica for `skipped`, and agreed on a room whose split lay in such a run.

**Cause.** A [new session](agree-after-all-nodes-restored.md) declared only the open runs again. A finished one was forgotten.

**Fix.** A recorder remembers the place and the end of each run that it has finished, for the retention. A new session declares those too, and until it has, it vouches for none of their partitions and no `Flush` returns.

**Test.** `TestARunThatClosedSinceTheBackupIsAGapToo` and `TestClosedRunsStayWholeWhenNodesLoseTheirDisksInTurn` in `internal/capture/node`.

**Cost.** About 200 bytes and its names for each such run, up to 32,768, and a declaration for each whenever two nodes have lost their disks.

**Residue.** The runs of a recorder that has ended since the backup, and those before a recorder's last 32,768. Nothing then tells of them: the nodes hold the same as if they had never been, and the restore has lost every copy.

**[Rule](../unheard-runs.md).** Only values join two runs, so the next run gets `gap`, or with a restore a verdict on what remains: `TestARunThatARestoreOfAllNodesHasLostBlamesNobody`. `TestNoNodeCanTellARunThatARestoreOfAllHasLostFromNone` plays both pasts.
