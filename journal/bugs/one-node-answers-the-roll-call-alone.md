# With one node down and another slow, the third answered the roll call alone

Status: fixed

**Found by** a model tester of the fixes to the nodes.

**How it showed.** A server had saved on two nodes of three. One died, the server was cut off and split a closed room, and the other was 0.6 s from the debugger. `bisect` agreed.

**Cause.** [The fix for a recorder that one node knows](recorder-on-one-nodes-roll-is-not-waited-for.md) began its short wait once one node was left, and counted one that had failed as done.

**Fix.** The short wait begins only when all but one have answered, as it did before.

**Test.** `TestOneNodeDoesNotAnswerTheRollCallAlone` in `internal/capture/node`.

**Cost.** None.
