# A last edit before a close refuses a healthy room

**Found by.** A model tester of this round's fixes, one of which caused it.

**How it showed.** A replica applied its own edits on their echo, and closed before the last. The room was refused as `unflushed` for good.

**Cause.** Peers that hold a replica's later events are [the sign of a missing run](agree-though-peers-hold-the-replicas-later-events.md).

**Open.** Two fixes agreed falsely, and were undone. Taking any event from before the close for an echo failed beside a slow clock: `TestAPeersSlowClockMakesNoEchoOfALaterEvent`. Taking those that a recorder stamped in the second before failed at [a late close](late-close-passes-twenty-events-for-echoes.md). The refusal gives both readings.

**Test.** `TestAReplicaThatClosesBeforeItsLastEchoLeavesNoDoubt`, which is expected to fail.
