# While most nodes are down, the list only counts its failing rooms

**Status: open.** Found by the model that fixed [a wider bug](list-hides-that-nothing-new-can-be-saved.md).

**How it shows.** The list warns that it may lack splits, but doesn't name the rooms that can't be swept.

**Cause,** by reading. A room that fails in an outage is named only while most nodes answer.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/debug/sweep -run 'TestAListNamesItsFailingRoomsWhileMostNodesAreDown'`
