# A cluster that is upgraded on completely full disks can't change its map

Status: a limit of upgrades from before cfadaba

**Found by** a model tester of the operator's tools.

**How it showed.** Most disks had no free byte when the nodes first started on this release. `admin revoke` and `admin set --retention` exited 2. Reads went on, and freeing a little space ended it.

**Cause.** On a full disk a vote is stored through a spare file, which only this release makes, and which takes room to make.

**Why it stays.** A vote must be durable, and replace the last at one stroke. Writing over the old file could tear it, and a node may have none yet. The node has nothing that it may delete for the room before the map has changed. It is an error, and no loss or wrong answer, and only folders of releases before cfadaba lack the spare. The changelog's upgrade step asks for free space.

**Test.** `TestAFileWithNoSpareYetNeedsRoomOnceToBeReplacedOnAFullDisk` in `internal/base/disk`, which needs the right to mount: the write fails as full, the old content stays, and room is needed only once.
