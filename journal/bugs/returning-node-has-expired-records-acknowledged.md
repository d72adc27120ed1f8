# A returning node has expired records acknowledged

**Found by.** A model tester of the fixes to nodes.

**How it showed.** A node was down while records expired on the others. Just after its return they were given again, and acknowledged with that one copy.

**Cause.** A copy was taken for made once its fetch succeeded, though a node stores nothing below its floor.

**Fix.** A repeat that only one domain holds, and that some node has expired, counts as expired.

**Test.** `TestARepeatThatOnlyAReturningNodeHasKeptIsNotAcknowledged`, seen to fail without the fix.

**Cost.** Its recorder reports `ErrExpired`.
