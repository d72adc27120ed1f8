# Full disks kept a credential from being revoked

**Found by:** a model tester who followed up leads in capture

**How it showed:** With two disks of three completely full, no change of the map had a majority.

**Cause:** A vote and a map were each stored in a new file.

**Fix:** `vote.json` and `node.json` each have a spare, and all four are padded. With no room for a new file, the spare is written over and the two exchange names.

**Test:** `TestASparedFileIsReplacedInTheRoomThatItHas` in `internal/base/disk` tests the exchange. A disk that is really full needs a mount, so only the tester's script shows the whole.

**Cost:** About 140 KB a node. A file system that copies on write may still have no room.

**What failed on the way:** Nothing.
