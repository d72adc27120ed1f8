# Silent logs keep idle nodes busy

**Found by** a model tester of stalls.

**How it showed.** After 60 crashes of one server, three idle nodes took 1.6 cores.

**Cause.** Every look read each room once for each of its silent recorders.

**Fix.** A room is read when a recorder falls silent, and then only when it changes.

**Test.** `TestASilentRoomIsReadAgainOnlyOnceItChanges` calls the new code, so it can't run without it. The tester's script passes.

**Cost.** None.
