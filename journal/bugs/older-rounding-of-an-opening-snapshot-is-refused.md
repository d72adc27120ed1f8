# An older rounding of an opening snapshot is refused

Found by a model tester, as a false culprit that came with [exact decimals](../printed-doubles.md).

**How it showed.** Replicas opened with one state that held `72345678901234.567`, and only one had a new recorder. That one had "drifted".

**Cause.** Two roots at one cut are compared by their state hashes, and the old recorders had hashed the rounded number.

**Fix.** At first a refusal. Now the room is [read again under one rounding](../printed-doubles.md#one-rounding-for-a-room), so listed states agree. A restore that gives only a hash is still refused, since no record has the digits.

**Test.** `TestSnapshotsThatDifferOnlyByAnOlderRoundingAreNoSplit`, seen to name the replica, and then to be refused.
