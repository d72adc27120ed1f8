# A live recorder didn't notice a second restore of all nodes

Status: fixed

**Found by:** a model tester of the nodes and the operator's tools. Its sibling, a rollback of all nodes' volumes, was found while fixing it.

**How it showed:** After a second restore from one backup, `bisect` agreed over 40 of 100 acknowledged records. In a test, one rollback of all nodes beneath the file system did the same.

**Cause:** A recorder goes by the nodes' incarnations. Those counted on from what the backup remembers, so both restores gave the same. A rollback that no node notices gives none at all.

**Fix:** An incarnation is the time in seconds, or one more than the last if that is higher. A vouch's reply also has the wear of the node's disk, now and as its life began. A recorder that sees a node begin with less than it had, and not in a higher incarnation, declares its logs' ends again.

**Test:** `TestWhatAnyRestoreOfAllNodesHasLostIsAGap` and `TestARestartBeginsNoSession` in `internal/capture/node`.

**Cost:** About 30 bytes in each reply to a vouch. A rollback of only the two seconds since the last such reply [escaped the recorder](short-rollback-escapes-a-live-recorder.md), until acknowledgements had the wear too.

**What failed on the way:** On paper, a recorder that tells the node of its loss: any recorder's credential could then keep every node refilling.
