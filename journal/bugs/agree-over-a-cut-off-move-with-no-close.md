# `agree` over a cut-off move with no close

**Open.**

**Found by** a model that [read the changed tests](../second-reading-of-the-last-checkers.md). Until then it was listed only as a limit.

**How it shows.** A replica that lacks no event moves to a server that is cut off, and drifts there. Its old log stays open on a recorder that vouches. `bisect` agrees during the cut, and names the drift after it.

**Cause.** The nodes know the same as if the replica were idle. The silent recorder is on the roll, so a refusal is possible. But `awaitOpenings` waits only for the recorders that answer, and lists a silence only for replicas that lack events.

**Tried.** No fix was built after this reading. Any fix must also refuse the idle twin, and so every live room that agrees, for as long as any recorder is silent.

**Test.** `TestOpenBugNoAgreementPassesOverAMoveWithNoClose` in `node` is expected to fail. `TestNoNodeCanTellAMoveWithNoCloseFromAnIdleReplica` compares the two pasts. It demands today's `agree`, so a fix must change it too.
