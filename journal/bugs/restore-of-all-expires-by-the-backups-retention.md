# Restored nodes expired by the backup's retention

**Found by** a model tester, on real processes.

**How it showed.** All nodes were put back from a backup made before the retention was lengthened, and deleted records that were to stay.

**Cause.** Once they had caught up with each other, each took the others' word that its map was the newest.

**Fix.** A node that falls behind doubts its map, also through restarts, until it hears a peer that doesn't, or `admin confirm`. Meanwhile no record or case expires.

**Test.** `TestNodesThatWereAllRestoredExpireNothingByTheBackupsRetention`, which fails without the fix. The tester's script is lost. Cases have no test.

**Cost, and what is left.** Disks fill until the command is run, which `status` asks for. One peer with its own disk ends the doubt, even if it was down during the change.
