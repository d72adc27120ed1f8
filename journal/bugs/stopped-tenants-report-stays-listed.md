# A stopped tenant's sweeper's report stayed listed

**Found by** a model tester of the sweeper's fixes.

**How it showed.** A skip stayed in `splits` after its event had come and a sweeper of all rooms had caught up.

**Cause.** Only a newer notice hides that of a prefix with no sweeper, and a sweeper that finds nothing sent none.

**Fix.** At a takeover a sweeper visits the rooms on which a narrower prefix has a report, and sends its own even if it is empty.

**Test.** `TestAWiderSweeperWithdrawsTheReportOfOneThatHasStopped`.

**Left.** If a tenant's sweeper stops beside a wider one that is already running, what it alone reported stays until it ages out, after 15 minutes.
