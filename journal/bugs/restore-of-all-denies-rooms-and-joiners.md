# After a restore of all nodes a lost room was denied

**Found by.** A model tester, on real processes.

**How it showed.** A room that was saved after the backup got exit 2, "no such room was found".

**Cause.** Only a silent recorder cast doubt on an unknown name.

**Fix.** While the restore stands, an unknown room, or an unknown replica of an older room, is refused as `gap`.

**Test.** `TestNoRoomOrReplicaIsDeniedAfterARestoreOfAllNodes`, and the tester's script.

**Cost.** A misspelt name exits 3 meanwhile.
