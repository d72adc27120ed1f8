# `agree` over a cut-off move with no close

**Status: a limit,** which the report's first lines state.

**Found by** a model that [read the changed tests](../second-reading-of-the-last-checkers.md). Until then it was listed only as a limit.

**How it shows.** A replica that lacks no event moves to a server that is cut off, and drifts there. Its old log stays open on a recorder that vouches. `bisect` agrees during the cut, and names the drift after it.

**Cause.** The nodes know the same as if the replica were idle. The silent recorder is on the roll, so a refusal is possible. But `awaitOpenings` waits only for the recorders that answer, and lists a silence only for replicas that lack events.

**Tried.** No fix was built after this reading. Any fix must also refuse the idle twin, and so every live room that agrees, for as long as any recorder is silent.

**Why it has no fix.** Nothing that the silent recorder stores crosses the cut, so the nodes hold the same facts as when its server has no part in the room.

**What changed.** The report said nothing of the silence unless some replica lacked events. It now has `silence`, and its second line says that it covers only the runs that have reached the nodes.

**Test.** `TestNoNodeCanTellAMoveWithNoCloseFromAnIdleReplica` demands those lines in both pasts, from the cluster and from an export. It replaces an expected failure that demanded a refusal in one of them.
