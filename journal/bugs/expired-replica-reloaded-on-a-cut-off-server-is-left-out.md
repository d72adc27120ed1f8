# A replica whose log had expired was left out, though it was loaded again on a cut-off server

Status: fixed

**Found by** a model tester of the cluster.

**How it showed.** A room that had been idle for longer than the retention was loaded again, with one replica on a server that was cut off. That one went wrong. `bisect` agreed, though both live peers listed it.

**Cause.** A log that has ended and wholly expired isn't compared, and only the compared logs were looked at for a run that no node knows.

**Fix.** If it is a member, such a log is in doubt for an `agree` on the whole history. So the roll is called, and there is no `agree` while it lacks events and a live peer lists it.

**Test.** `TestAReplicaWhoseLogHasExpiredMayBeLoadedOnARecorderThatIsCutOff` in `internal/capture/node`.

**Cost.** A room whose live replicas go on listing one that has left stays refused after that one's log has expired, as it was before.

**What failed on the way.** At first a peer's list was enough, so an idle room whose replicas expire one by one was refused. Seed 100722437 of the fault simulation showed that.
