# Two payloads with no snapshot are refused

**Found by** a model tester of this round's fixes.

**How it showed.** One id had two payloads and two outcomes from one whole hash. With no snapshot that was refused as `undecided`, with no suspect.

**Cause.** Only replay can say whether the payloads are why, and the refusal came before the proof.

**Fix.** The event is named as `content`, with the second reading `disputed`.

**Test.** `TestTheEventOfTwoPayloadsWithNoSnapshotIsNamed`, which was expected to fail before.

**Cost.** One more reading.
