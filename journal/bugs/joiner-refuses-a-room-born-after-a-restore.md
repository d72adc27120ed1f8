# A joiner refused a room that was born after a restore of all nodes

**Found by.** A model tester of this round's fixes, one of which caused it.

**How it showed.** A room opened empty 30 s after the restore. Once a replica joined from a peer's check, it was refused as `gap`.

**Cause.** Every first snapshot was taken to be possibly of a session that the restore had lost.

**Fix.** It isn't, if the room has no run from before the restore, and the snapshot's `from` names a record whose lineage opened empty.

**Test.** `TestAJoinerLeavesNoDoubtInARoomBornAfterARestoreOfAllNodes`, and the tester's script.

**Cost.** A joiner needs no `from`. One whose snapshot no record at hand has made still refuses, until `admin confirm --nothing-lost`.
