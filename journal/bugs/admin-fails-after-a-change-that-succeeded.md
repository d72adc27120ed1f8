# `admin` exited 2 after a change that had succeeded

**Found by:** a model tester of the operator's tools, by reading

**How it showed:** A file beside `admin.json` that couldn't be rewritten failed the command. Run as root, it also took the files from their owners.

**Cause:** Refreshing the files counted as part of the change, and made each anew.

**Fix:** A failed refresh is reported and leaves the exit code alone. A refreshed file keeps its owner.

**Test:** `TestAChangeSucceedsThoughAFileCannotBeRefreshed` in `internal/cluster/launch`.

**Cost:** None.

**What failed on the way:** Nothing.
