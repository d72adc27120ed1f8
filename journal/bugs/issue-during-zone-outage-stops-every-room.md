# Issuing a credential during a zone's outage stopped every room

**Found by:** a model tester of the operator's tools

**How it showed:** With two nodes of six down, `admin issue` made every query `unavailable` and stopped every opening.

**Cause:** Each new version of the map unsettled every node, and settling takes all nodes but one.

**Fix:** A map that moves no room says since which version the placement has stood (`Placed`). A node that has settled since then stays so.

**Test:** `TestAChangeThatMovesNoRoomUnsettlesNoNode` in `internal/capture/node`.

**Cost:** None.

**What failed on the way:** Nothing.
