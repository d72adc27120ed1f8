# Once a departed replica had expired, any cut-off server refused every answer about its room

Status: fixed

**Found by** a model tester of the fixes to the roll.

**How it showed.** A replica had moved on under another name, and its log had expired. With an unrelated server cut off, the room's splits and agreements were refused, also with an `--until` from before the cut.

**Cause.** [An expired log was put in doubt](expired-replica-reloaded-on-a-cut-off-server-is-left-out.md) for every answer and range, also in a room with no lists of members.

**Fix.** It is in doubt only if it is a member, and only for an `agree` with no `--until`. Otherwise it is like a replica that was never seen. A room that is loaded again during the cut is still refused, by its peers' [unproved starts](stay-on-a-cut-off-server-leaves-no-gap.md).

**Test.** `TestAReplicaWhoseLogHasExpiredMayBeLoadedOnARecorderThatIsCutOff` and `TestARoomThatIsLoadedDuringACutWaitsForAReplicaThatNoListHas` in `internal/capture/node`.

**Cost.** If such a replica joins a running room on a cut-off server, a split or a bounded answer doesn't wait for it. The report notes that it is not compared.
