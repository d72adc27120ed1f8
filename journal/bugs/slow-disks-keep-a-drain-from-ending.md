# Slow disks kept a drain from ending

**Found by** a model tester of the fixes, on real processes.

**How it showed.** While the other nodes took 0.7 s for each fsync, and new rooms opened, `admin drain` never returned.

**Cause.** A poll that no home had answered, in a second or before it was cancelled, went to every node. So the leaving one kept getting claims to hand off.

**Fix.** A write goes to a leaving node only once some answer shows that rooms are still moving.

**Test.** `TestSlowHomesPutNoClaimOnALeavingNode`, which failed without the fix. The tester's script now passes.

**What failed on the way.** Sparing it only while calls were pending: a cancelled poll still reached it.

**Cost.** None known.
