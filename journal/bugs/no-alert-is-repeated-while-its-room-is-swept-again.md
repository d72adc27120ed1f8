# No alert is repeated while its room is swept again

**Found by.** A model tester of the alerts.

**How it showed.** A new sweeper that had to sweep a room from its start didn't repeat its alert until it reached the split.

**Cause.** A new owner knew a room's alerts only once a visit had listed its splits. 

**Fix.** The first visit reads the ledger, however far it gets.

**Test.** `TestAlertsAreRepeatedWhileTheirRoomIsSweptAgain`, seen to fail without the fix.

**Cost.** A read of the ledger in each such visit.
