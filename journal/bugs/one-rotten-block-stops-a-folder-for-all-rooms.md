# One rotten block stopped a local folder for all rooms

**Found by:** a model tester of the storage

**How it showed:** `record` exited 3, and so did every later one, since the room's lines stayed in the spool.

**Cause:** The writer read a log's tail without knowing of the damage, and took the failure for its own.

**Fix:** On meeting damage the writer checks the room's blocks and reads again around them, so the log goes on. If even that fails only that log is refused. A folder passes over a checkpoint that it knows to be damaged.

**Test:** `TestARottenBlockStopsNoWriter` in `internal/capture/folder`.

**Cost:** None.

**What failed on the way:** Reading again was not enough while the last checkpoint lay in the rotten block.
