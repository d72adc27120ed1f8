# An older rounding of an opening snapshot is refused

**Status: open,** as a needless refusal. Found by a model tester, as a false culprit that came with [exact decimals](../printed-doubles.md).

**How it showed.** Replicas opened with one state that held `72345678901234.567`, and only one had a new recorder. That one had "drifted".

**Cause.** Two roots at one cut are compared by their state hashes, and the old recorders had hashed the rounded number.

**Fix.** The premise `startsWereRoundedAlike` refuses an unequal start that two rules of rounding may explain. Listed states that differ otherwise still split. `agree` would take a hash of each root under the coarser rule, in the judge's sums too, which wasn't built.

**Test.** `TestSnapshotsThatDifferOnlyByAnOlderRoundingAreNoSplit`, seen to name the replica without the premise. With `SPLITPOINT_OPEN_BUGS=1` it demands `agree`.
