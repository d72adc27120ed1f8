# A last edit before a close refused a healthy room

**Found by.** A model tester of this round's fixes.

**How it showed.** A replica applied its own edits on their echo, and closed before the last. The room was refused as `unflushed` for good.

**Cause.** Peers that hold a replica's later events are [the sign of a missing run](agree-though-peers-hold-the-replicas-later-events.md).

**Fix.** An event that a peer applied in the second before the close, by its recorder's stamp, was made by the known run. The first form took any earlier time, and so agreed beside a slow clock: `TestAPeersSlowClockMakesNoEchoOfALaterEvent`. Every close now tells its time, where only those with `members` did.

**Test.** `TestAReplicaThatClosesBeforeItsLastEchoLeavesNoDoubt`, and the tester's script. The test gained 5 ms before the close: with none, its records and times were those of a run that went on.

**Cost.** If no peer has the edit until after the close, or the host gives the times, nothing tells it from an unheard run, and the refusal stays, with both readings.
