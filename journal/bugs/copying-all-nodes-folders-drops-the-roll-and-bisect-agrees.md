# After all nodes' folders were copied, `bisect` agreed over a cut-off recorder's split

Status: fixed

**Found by:** a model tester of the fixes to the nodes

**How it showed:** A replica moved to a server whose recorder was paused, and went wrong there. `bisect` refused. All nodes were stopped, moved with `cp -a` and started, and it agreed.

**Cause:** A node that is behind discards its stored roll and counts on its peers'. A copied folder is behind, so all of them did.

**Fix:** It keeps that roll, on the disk too, until it has heard all its peers. If they are all behind or new as well, it takes the roll back.

**Test:** `TestTheRollOutlastsACopyOfAllNodesFolders` in `internal/capture/node`.

**Cost:** After all nodes are restored from a backup, a recorder that has ended since the backup is on the roll again. Closed rooms may be refused until `seal --silent-for` excuses it. Nothing on the disks tells that from a copy with a recorder that is cut off.

**What failed on the way:** Nothing.
