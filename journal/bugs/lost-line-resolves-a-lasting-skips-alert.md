# One lost line resolved the alert of a skip that lasted

**Found by** a model tester of questions and alerts (A3).

**How it showed.** After an unrelated gap and a check, the room was in no list and its alert resolved, while `diff` showed the key.

**Cause.** After a gap the pass can't name a skip, since the event may lie in the gap. The ledger took an empty listing for equal replicas.

**Fix.** By [the rule](../only-a-proof-ends-an-incident.md), the split stays unsettled, and its room listed as differing, until checks are equal or its records expire.

**Test.** `TestASkipThatAGapPutsInDoubtKeepsItsRoomListedUntilChecksAreEqual`, which failed without the rule.

**Cost.** If the event did lie in the gap, the alert fires until each replica has logged a check at the same events.
