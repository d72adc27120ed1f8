# A Yjs document was asked for no check once `record` had restarted

**Found by.** A model tester of recorders and packages.

**How it showed.** `record` was killed with nothing lost, and an idle document then drifted. `bisect` agreed.

**Cause.** A log was asked only if this run of it had an event or a restore. A host outlives `record`, so those may be in an earlier run.

**Fix.** `record` asks a host that answers for a check of any open log.

**Test.** `TestAHostIsAskedForACheckOfALogWhoseEventsAnEarlierRecordTook`, which failed without the fix.

**Cost.** A log that has only listed its members is asked too.
