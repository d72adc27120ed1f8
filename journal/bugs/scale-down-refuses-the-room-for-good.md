# A room that shrank was refused for good

**Found by** a model tester of the fixes, [one of which](stale-list-drops-two-members.md) caused it.

**How it showed.** Two replicas leave 13 s apart, and the others list the members anew. Every later split was refused as `unflushed`.

**Cause.** A list counted as later only if it named a new replica.

**Fix.** It also does if it has replaced another. An export can't say that, so it leaves the dropped names out.

**Test.** `TestASplitIsNamedAfterTwoReplicasHaveLeftInTurn`, seen to fail without the fix, and the tester's script.
