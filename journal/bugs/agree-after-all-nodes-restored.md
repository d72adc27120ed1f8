# After all nodes were restored, a live recorder vouched for logs that had lost their tails

**Found by:** a model tester of the operator's tools

**How it showed:** `bisect` agreed over positions 1-100, of 200 that had been acknowledged.

**Cause:** A vouch names no positions, and still counted after the disks were gone.

**Fix:** Vouch replies carry the nodes' incarnations. Once as many have changed as save a record, the recorder takes a new session and declares each open run again in full, with its end. Runs that it has closed since the backup stay under the old session, and so are silent.

**Test:** `TestLogsThatAllNodesHaveLostPartOfAreNotWhole` in `recorder`. `TestARecordersNewSessionDelaysNoVerdict` in `internal/capture/node`.

**Cost:** One declaration for each open log whenever two nodes have lost their disks, even far apart. A query at that moment takes 1.5 s longer.

**What failed on the way:** At first the calls that waited under the old session went on waiting, and nodes waited 10 s for its echo. The fault simulation showed both. The calls are now ended, and a vouch names the session that it replaces.
