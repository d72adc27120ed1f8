# A last edit before a close refuses a healthy room

**Found by** a model tester of this round's fixes.

**How it showed.** A replica applies its own edits on their echo, and closes before the last. All is saved, yet the room is refused as `unflushed` for good. It used to agree.

**Cause.** Peers that hold a replica's later events are [the sign of a missing run](agree-though-peers-hold-the-replicas-later-events.md). A wait for echoes is recognised only if a concurrent event fell just before one of the replica's own.

**Open.** Without such an event, the records are those of a replica that went on in a run which was never saved. Undoing the rule would bring back a false `agree`, which is worse. A fix needs the host to say that it waits for echoes.

**Test.** `TestAReplicaThatClosesBeforeItsLastEchoLeavesNoDoubt`, marked as expected to fail.

**Cost and what is left.** The refusal gives both readings, and `--until` answers.
