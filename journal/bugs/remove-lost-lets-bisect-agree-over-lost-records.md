# After `remove --lost`, a live recorder vouched for logs that had lost their tails

Status: fixed

**Found by:** a model tester of the nodes and the operator's tools

**How it showed:** Both holders of 60 records lost their disks. One came back empty and the other was removed, and `bisect` agreed over the 40 before them.

**Cause:** A recorder declares its logs' ends again once two nodes have new incarnations. A node that is removed never gets one.

**Fix:** It also does so whenever the map's `Lost` grows.

**Test:** `TestWhatWasLostWithARemovedNodeIsAGap` in `internal/capture/node`.

**Cost:** One declaration for each open log after `remove --lost`, and when a cluster of one gets its second node.

**What failed on the way:** Nothing.
