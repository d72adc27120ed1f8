# Nodes couldn't be added in an overload

**Found by** a model tester of overloads (O3).

**How it showed.** Past capacity `status` says to add nodes, but the second `admin add` waited for good.

**Cause.** A change of the map waited until every node had settled, which takes the same starved rounds as [a restart](node-that-restarts-in-an-overload-never-votes.md). With a week of history each addition would wait for hours even with no overload.

**Tried.** A higher class for those rounds, as there, with the same result.

**Fix.** The wait dates from when readers asked only a room's candidates. They now ask every node until a home has settled. So an addition waits only until every node votes, unless three new nodes are filling, or one in its zone, or some records have too few copies. With under 3% of a core a node, the script added three nodes in 47 s, most of which their starts took.

**Cost.** Each addition makes the nodes list their rooms anew, and questions ask all nodes for longer.

**Tests.** `TestANodeIsAddedWhileOthersStillFetchTheirRooms` in `internal/cluster/membership`. `TestRoomsAreWholeWhileANewNodeInEachZoneHasYetToFill` in `internal/capture/node` checks what the fix relies on, and so passes without it.
