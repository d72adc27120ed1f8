# `verify --local` exited 2 on a damaged catalog

**Found by:** a model tester of the operator's tools

**How it showed:** It named no room, and exited as for a wrong call.

**Cause:** The error that ends a damaged folder's list of rooms was returned before any room was checked.

**Fix:** That error counts as a flaw, and the rooms are checked.

**Test:** `TestVerifyNamesTheRoomsOfAFolderWhoseCatalogIsDamaged` in `internal/cluster/launch`.

**Cost:** None.

**What failed on the way:** Nothing.
