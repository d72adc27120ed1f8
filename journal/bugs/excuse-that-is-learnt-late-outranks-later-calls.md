# Nodes that copy an excuse drop a recorder that they have met since

Status: fixed

**Found by.** A model tester of the last fixes.

**How it showed.** One node's zone was cut off, and `seal --silent-for` there excused a server that still called the others. The server was then cut off and split a closed room. The zone was joined again, but that node could make no calls, and `bisect` agreed.

**Cause.** [A later call undoes an excuse](excuse-at-a-higher-turn-hides-a-later-call.md) if it came after the node learnt of that. A copied excuse is so newer than every call, and only the node that first had it can undo it. An excuse would have to carry its age, also [on the disk](restarted-node-keeps-an-excuse-that-later-calls-undid.md).

**[Rule](../unheard-runs.md).** No excuse is sent while the nodes that are out of reach could save by themselves. One that reaches a single node all the same keeps its age, so later calls undo it.

**Test.** `TestOneNodeOfThreeExcusesNobody` and `TestLaterCallsUndoAnExcuseThatIsCopiedOrStored` in `internal/capture/node`.

**Cost.** `seal --silent-for` fails with two nodes of three down.
