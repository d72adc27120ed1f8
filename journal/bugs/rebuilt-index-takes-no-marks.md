# A rebuilt index took no marks from its peers

Status: fixed, with a residue

**Found by:** a model tester of the operator's tools

**How it showed:** After each home had lost its index in turn, the sweep was lost and an old split was posted again.

**Cause:** Repair copied the marks only of rooms whose records it had copied.

**Fix:** A node that is behind, or taking on a new placement, copies the marks of all its rooms.

**Test:** `TestANewIndexGetsTheMarksOfRoomsWhoseRecordsItHas` in `internal/capture/node`.

**Cost:** After a move each node reads its rooms' marks from its peers once. Marks that were written while a node was merely down, with no records, still reach it only with the next.

**What failed on the way:** Nothing.

**Residue:** Marks that a sweeper writes while a node is down reach that node only with the room's next repaired records or the next move, though the other homes have them. It is shown by `TestOpenBugANodeMissesTheMarksOfWhenItWasDown` in `internal/capture/node`. No fix was tried.
