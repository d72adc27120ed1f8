# A node that restarts keeps an excuse that a recorder's later calls had undone

Status: fixed

**Found by.** A model tester of the last fixes.

**How it showed.** One node's zone was cut off, and `seal --silent-for` there excused a server that still called the others. The server was then cut off and split a closed room. The node was restarted and joined again, and `bisect` agreed.

**Cause.** [A later call undoes an excuse](excuse-at-a-higher-turn-hides-a-later-call.md) if it came after the node learnt of that. The stored roll doesn't keep that time, so after a restart it is the present.

**[Rule](../unheard-runs.md).** No excuse is sent while the nodes that are out of reach could save by themselves. One that reaches a single node all the same keeps its age, so later calls undo it.

**Test.** `TestOneNodeOfThreeExcusesNobody` and `TestLaterCallsUndoAnExcuseThatIsCopiedOrStored` in `internal/capture/node`.

**Cost.** `seal --silent-for` fails with two nodes of three down.
