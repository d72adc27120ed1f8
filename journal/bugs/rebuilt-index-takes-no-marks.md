# A rebuilt index took no marks from its peers

Status: fixed

**Found by:** a model tester of the operator's tools

**How it showed:** After each home had lost its index in turn, the sweep was lost and an old split was posted again.

**Cause:** Repair copied the marks only of rooms whose records it had copied.

**Fix:** A node copies the marks of all its rooms when it is behind, when it takes on a new placement, and once after each start.

**Test:** `TestANewIndexGetsTheMarksOfRoomsWhoseRecordsItHas` and `TestANodeGetsTheMarksOfWhenItWasDown` in `internal/capture/node`.

**Cost:** After a move or a start each node reads its rooms' marks from its peers once. After a start it is ready first.

**What failed on the way:** The first fix left out a node that had merely been down while a quiet room was swept.
