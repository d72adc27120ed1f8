# A folder that was put back over itself passed for the same disk

Status: fixed

**Found by:** a model tester of the nodes and the operator's tools

**How it showed:** After `cp -a backup/. a`, with the other holder down, the node was ready at once and `bisect` agreed over a saved split.

**Cause:** Such a copy keeps the inodes, and changes all files' times together, as a `chown` does.

**Fix:** An empty file beside the data has the disk's wear in its name, and is renamed at most four times a second. A copy over the folder leaves it there, and it outdoes the backup's.

**Test:** `TestAWholeFolderThatIsPutBackWaitsForEveryPeer` in `internal/cluster/launch`, over the whole folder.

**Cost:** One more file, which a backup of a busy node may find gone, like those of its log. A backup that is under 250 ms older than the node's last acknowledgement escapes it.

**What failed on the way:** On paper, taking every change of times for a copy: a host that runs `chown` at each start would have each restart wait for every peer, and `cp -r` sets no time back.
