# A last edit before a close refuses a healthy room

**Found by.** A model tester of this round's fixes, one of which caused it.

**How it showed.** A replica applied its own edits on their echo, and closed before the last. The room was refused as `unflushed` for good.

**Cause.** Peers that hold a replica's later events are [the sign of a missing run](agree-though-peers-hold-the-replicas-later-events.md).

**No fix is possible.** A replica that closes and moves to a server that no node has heard, and misapplies its edit there, leaves the nodes the very same records, times and roll. No program could have kept more: the first server does the same in both pasts, and the second is cut off. So any rule that agrees here agrees over that split. The refusal gives both readings, and is a documented limit.

Two fixes were built, agreed falsely, and were undone. Taking any event from before the close for an echo failed beside a slow clock: `TestAPeersSlowClockMakesNoEchoOfALaterEvent`. Taking those that a recorder stamped in the second before failed at [a late close](late-close-passes-twenty-events-for-echoes.md).

**Test.** `TestNoNodeCanTellALastEchoFromAnUnheardRun` plays both pasts. It replaces a test that demanded `agree` in one of them, as the tester's script still does.
