# A short rollback escaped a live recorder

**Found by** a model tester, on real processes.

**How it showed.** All volumes went back by under a second, and `bisect` agreed over an acknowledged split.

**Cause.** A recorder knew a node's wear only from its vouches.

**Fix.** Each acknowledgement of a pack carries the wear that it rests on.

**Test.** `TestARecorderNoticesARollbackOfItsLastAcknowledgement`. It fails without the fix, and the tester's script no longer shows the bug.

**Cost, and what is left.** Each acknowledgement is longer. Older recorders ignore the field.
