# A restore of all nodes hid a room's first session

**Found by.** A model tester, on real processes.

**How it showed.** A room began and split after the backup. Once it was loaded again it agreed.

**Cause.** The first run that is known of a room had no pause before it.

**Fix.** After such a restore, a first snapshot that holds events follows a place where a run may be lost.

**Test.** `TestALoadAfterARestoreOfAllNodesEndsNoDoubt`, and the tester's script.

**Cost.** Stored rooms that are first captured within a retention of the restore need `--since`.
