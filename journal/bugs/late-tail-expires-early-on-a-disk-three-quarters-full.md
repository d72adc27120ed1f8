# On a disk that is three quarters full, a late tail still expired early

**Found by.** A model tester of the logs' fixes.

**How it showed.** With under a quarter of the disk free, an acknowledged late tail expired long before its retention was over.

**Cause.** The first fix for [a late tail](late-tail-expires-with-the-records-after-it.md) switched itself off there. That file has the fix, its test and its cost. This find's script now passes.
