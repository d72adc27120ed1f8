# One bad bit in a killed recorder's spool dropped the rest of the log, and closed it

**Found by:** model testers of the clients and of bad input, independently

**How it showed:** 50,001 of 60,000 records were deleted with the spool, nobody was told, and `bisect` agreed.

**Cause:** The scan took the first bad frame for the end, and having the shared memory passed for having everything.

**Fix:** Each page says where its first frame begins, so reading goes on past damage, and what is passed over is counted and told. A stream's last page stays in memory, and a queue is whole only if nothing after its last sound frame lies in the file. A spool of version 2 still ends at the damage, but is told of and left unclosed.

**Test:** `TestDamageToAKilledOwnersBacklogIsTold` in `internal/send/spool`. `TestRecordsThatTheSpoolLosesAreCountedAndTold` in `recorder`.

**Cost:** Spool version 3, which older programs leave alone. A checksum for each page's header.

**What failed on the way:** Going on past damage first left a gap inside the run. After a power cut a writer that sent its records again then got `ErrInGap`, in 3 of 800 simulated schedules. Now the rest of a numbered run goes in a new run, whose gap can be filled, and a run that has written nothing begins anew at a gap (`TestWhatAPowerCutTookFromTheMiddleCanBeGivenAgain`).
