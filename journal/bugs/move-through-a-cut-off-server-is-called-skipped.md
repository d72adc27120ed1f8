# A healthy replica that passed through a cut-off server was named for `skipped`

Status: fixed

**Found by** a model tester of the cluster.

**How it showed.** A replica's state was handed to a server that was cut off, and back, with no restore. `bisect` named the events that it had applied there as skipped, and the sweeper listed a skip and a drift.

**Cause.** The runs before and after [the stay](stay-on-a-cut-off-server-leaves-no-gap.md) were joined with no gap, and the sweeper never called the roll.

**Fix.** `bisect` refuses by that bug's fix. The sweeper calls the roll before it lists a skip or a drift whose state came across an unproved start with no restore. While a recorder is cut off it lists the room as differing, and looks again every 10 seconds.

**Test.** `TestWhatAReplicaAppliedOnARecorderThatIsCutOffIsNotCalledSkipped` in `internal/capture/node`.

**Cost.** A real skip or drift in such a place is listed and posted only once that recorder is back or sealed.

**What failed on the way.** At first a finding was put off whenever its log had changed during the roll call, and the call's wait counted as the listing's work. A log that was opened again and again then never had its split listed: `TestALogThatIsOpenedAgainAndAgainHasItsSplitListed`. It is now put off once.
