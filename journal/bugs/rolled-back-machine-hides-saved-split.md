# A node whose whole folder was put back hid a saved split

Status: fixed, with a limit

**Found by:** a model tester who checked recorded histories

**How it showed:** With the other holder down, and the third node away since before the snapshot, `bisect` agreed.

**Cause:** Both witnesses were gone: `data.wear` went back with the data, and no peer that was up knew better.

**Fix:** The index notes the inode number and time of birth of `data/owner` and `data.wear`. A copy has others, and a node that finds so waits for every peer. So does one whose `data.wear` was written over in place and had its time set back.

A rollback beneath the file system, as of a virtual machine's disk, leaves no such trace. Take two pasts: the node stops at the snapshot, or it goes on, saves with the second node, and is rolled back. With the second down and the third away all along, every byte within reach is the same. The first past must be answered, since one node may be lost. In the second the node is now belied as soon as the holder returns. `TestARollbackWithNoWitnessUpIsTheTwinOfALostNode` in `internal/capture/node` plays both, and compares the disks byte by byte. A recorder that has lived through the rollback [does know better](second-restore-lets-bisect-agree-over-lost-records.md), and its logs refuse.

**Test:** `TestAWholeFolderThatIsPutBackWaitsForEveryPeer` in `internal/cluster/launch`, on real processes and files.

**Cost:** A node whose folder was moved to another disk needs all its peers at its next start.

**What failed on the way:** The time of change alone was rejected on paper: a recursive `chown`, which some hosts do at every mount, would make each restart wait for every peer.

**Limit:** If a node's disk is rolled back beneath the file system, as from a volume's snapshot, while a record's other holder is down and no peer that is up has heard from the node since, queries can miss that record until the holder returns.

Both holders are then out, which is more than the one lost node that is promised. Whoever restores a volume knows better than the node, and says so by deleting `data.wear`: the node then waits for every peer. That step worked only where the new file got another inode number or time of birth, so a store with a past and no such file is now behind by rule. `TestARestoredVolumeWhoseWearFileIsDeletedWaitsForEveryPeer` failed without that.
