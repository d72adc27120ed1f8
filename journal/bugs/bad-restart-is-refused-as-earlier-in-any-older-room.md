# A bad restart is refused as `earlier` in a room that is older than its logs

Status: fixed

**Found by.** A model tester of the core.

**How it showed.** Three logs opened with equal restores. One replica later restarted where it stood, with no `from`, and loaded a wrong value. The answer was the refusal `earlier`, and past retention `expired`.

**Cause.** A restore with another state got no source if any other place at its cut had a blind root, since that one's running hash may not be its state's.

**Fix.** A blind lineage that has stated its hash is known from there on, with the drifts that its events show. If all such places have, and none held the restored state, the restore is held against its own log.

**Test.** `TestABadRestartInAnOlderRoomIsADrift` in `internal/debug/verdict`.

**Cost.** None.

**What failed on the way.** Guessing another replica's log as the source in such rooms named a healthy replica in 2 of 6,698 late captures, so that is still refused. So is a restart while some blind log at that cut has no check or restore in range.
