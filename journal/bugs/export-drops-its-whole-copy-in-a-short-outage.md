# An export dropped its whole copy in a short outage

**Found by.** A model tester of the store.

**How it showed.** With two nodes out of reach at its end, it exited 3 and deleted its file.

**Cause.** Only its reads waited for an outage to end, and not its last look at the head.

**Fix.** `Head` waits too, in a bulk context.

**Test.** `TestAnExportThatHasCopiedAllWaitsForAMajority`. It failed without the fix, and the script now passes.

**Cost.** None.
