# Two payloads with no snapshot are refused (open)

**Found by** a model tester of this round's fixes.

**How it showed.** One id had two payloads and two outcomes from one whole hash. With no snapshot that was refused as `undecided`, with no suspect.

**Cause.** Only replay can say whether the payloads are why, and the refusal came before the proof.

**Fix.** In part: the refusal gives the event as its suspect, with both payloads.

**Test.** `TestTwoPayloadsOnAWholeStateWithNoSnapshotAreRefused` demands the suspect, and fails without the change. `TestTheEventOfTwoPayloadsWithNoSnapshotIsNamed` is expected to fail, as the tester's script still does.

**Cost and what is left.** The event is sure, and should be named with two readings. No such reading exists yet.
