# A second start forgot a peer that the disk had outlived

**Found by** a model tester of the fixes, on real processes.

**How it showed.** A rolled-back node rightly waited. After one more restart it voted, and `bisect` agreed over a saved split.

**Cause.** The peer's first word took it off the disk's list of those that are no witnesses.

**Fix.** It stays there until the disk is proven, or the node has caught up.

**Test.** `TestAConnectionThatAProxyClosesProvesNoDisk`, which failed without the fix.

**Cost.** None.
