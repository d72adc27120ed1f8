# A node that was stopped keeps its records past the retention (open)

Status: fixed in part. A stop that its peers ran through now counts.

**Found by** two model testers, one of an old and full cluster and one of the operator's tools.

**How it showed.** One node is down for over a retention. On its return `cat` prints records again that had expired, for about as long as it was down. It also holds that much more on its disk.

**Cause.** A store counted a stop as a 16th of the retention at most, since the wall clock may have leapt. Nothing set that right afterwards, and readers show what any node still has.

**Tried, and undone.** Nodes told each other their stores' clocks, and each noted how far the wall clock and its peers were ahead of its own. After a start it skipped its clock by as much as both had gained, until it took its first record. Model testers then had it delete acknowledged records early, on real processes, in three ways:

| The records came | Why they aged |
| --- | --- |
| In a life on v0.6, after a long stop | That release left the notes from before the stop. |
| Just before a kill, after a long stop | The notes reached the disk before the clock that had skipped. |
| Just before a kill, after a long pause | The stored clock was from before the pause, and the replayed records were dated before the skip. |

**Fix.** The stop is settled before the store dates anything, and no note is kept. If the wall clock says more than that 16th, the node asks its peers for how long they haven't heard it, which `status` already tells. The stop counts for the least of their answers and the wall clock's. A peer that the last life had gone on without isn't asked. So the clock never gains on the true time unless both are wrong, and the rest of the store sees only what a pause gives it. The replay comes after the skip, so none of the three ways above is left.

**Tests.** In `internal/capture/node`, `TestAStopCountsTowardsRetentionOnceThePeersHaveRunThroughIt` fails without it. It and three more in `long_stop_test.go` want no record aged by a kill, a leap of the wall clock or a long silence.

**Cost.** After such a stop, the start waits for a silent peer for up to a second. Nothing is stored or sent anew.

**What is open.** The write-ahead log has no dates, so a killed node's last minute of records is dated at the replay, and stays a whole retention from then. Dating them earlier is the third way above. A stop also counts only since the last start of any peer, and not at all if none answers. Records that stay too long are the lesser harm.

**Expected to fail.** `TestOpenBugAStopCountsForTheRecordsOfAKilledNodesLastMinute` in `internal/capture/node`.
