# A rollback on a server that is cut off is posted as a duplicate

Status: fixed

**Found by.** A model tester of the last fixes.

**How it showed.** A healthy replica loaded an older snapshot on a known server that was cut off, and was handed on with no restore. The sweeper posted each event that it applied again, while `bisect` refused. Once the server was back the room agreed.

**Cause.** The sweeper holds back no `duplicate` for a roll call, since [holding all of them](cut-off-server-stops-the-posts-of-unrelated-splits.md) lost real pages. It would have to hold just one whose two applications lie on either side of a run's start, and a split doesn't keep the place of the first.

**[Rule](../unheard-runs.md).** Only values join two runs. The rollback leaves one that differs across the seam, so the sweeper lists only `misapplied` from there to the next restore.

**Test.** `TestARollbackOnARecorderThatIsCutOffIsNotListed` in `internal/capture/node`.

**Cost.** Real skips and drifts just after a seam may be refused.
