# Two faults in a whole state get the right reducer refused

Status: fixed

**Found by.** A model tester of the verdicts.

**How it showed.** Two replicas each got one concurrent event wrong, and a third was healthy. The answer was the refusal `reducer`, though the reducer reproduced all of the third's records.

**Cause.** The event at which replay lost the other side had to be reproduced on the suspect, whose state was already lost to its own fault.

**Fix.** A third replica's record of that event counts too, if the third has no split of its own and really came to differ from the suspect.

**Test.** `TestAThirdReplicaBearsTheReducerOutWhereTwoGoWrong` in `internal/debug/verdict`, which fails without the fix.

**Cost.** None measured.

**What failed on the way.** Taking any replica's record named a healthy replica under a wrong reducer, where the third had drifted to a state on which that is right (`TestAReducerThatLosesBothHealthyReplicasNamesNeither`). With only two replicas the refusal stayed, until [a later fix](yjs-two-concurrent-dates-blame-the-reducer.md).
