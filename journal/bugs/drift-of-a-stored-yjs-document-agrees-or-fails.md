# A stored Yjs document that drifted before its first event got `agree`

**Found by.** A model tester of hosts.

**How it showed.** A document with no `place` was changed in place and unloaded. `bisect` agreed, or exited 2.

**Cause.** Its log had no opening restore, so its only record was the drifted check.

**Fix.** Such a load is a restore at the empty cut.

**Test.** "a document that was stored with no place may drift before its first event", which failed without the fix.

**Cost.** None known.
