# An emptied node let a stale one expire

**Found by** a model tester, on real processes.

**How it showed.** A node that had missed a longer retention deleted records, beside an emptied peer.

**Cause.** Any peer's answer counted towards knowing the newest map.

**Fix.** Only peers that have caught up count, or else all. The first try also left out nodes that had begun with the cluster, which now and then stopped expiry.

**Test.** `TestAnEmptiedNodeDoesNotConfirmAnOldRetention`. It wasn't run without the fix. The tester's script no longer shows the bug.

**Cost, and what is left.** Nothing expires while one of three nodes is down and another refills.
