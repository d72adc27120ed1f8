# Adding nodes freed no space on full ones

Status: fixed

**Found by:** a model tester of the nodes and the operator's tools

**How it showed:** Three full nodes handed half their rooms to three new ones, and stayed as full.

**Cause:** A file is rewritten whole, in at most half of the reserve, and what stayed of it was larger than that.

**Fix:** A file takes no more blocks once it is half the reserve's size.

**Test:** `TestADiskThatTheStoreHasFilledGetsTheRoomOfDroppedRoomsBack` in `internal/capture/store`.

**Cost:** A busy node has twice as many block files. A larger file of an earlier release still waits until others have made room, or until it expires.

**What failed on the way:** On paper, copying a file from its end and cutting it short step by step, which would also cut its other names.
