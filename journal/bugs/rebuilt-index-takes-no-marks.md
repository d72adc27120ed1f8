# A rebuilt index took no marks from its peers

**Found by:** a model tester of the operator's tools

**How it showed:** After each home had lost its index in turn, the sweep was lost and an old split was posted again.

**Cause:** Repair copied the marks only of rooms whose records it had copied.

**Fix:** A node that is behind, or taking on a new placement, copies the marks of all its rooms.

**Test:** `TestANewIndexGetsTheMarksOfRoomsWhoseRecordsItHas` in `internal/capture/node`.

**Cost:** After a move each node reads its rooms' marks from its peers once. Marks that were written while a node was merely down, with no records, still reach it only with the next.

**What failed on the way:** Nothing.
