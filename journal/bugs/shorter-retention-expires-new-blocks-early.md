# Just after a shorter retention, new blocks expired at once

Status: fixed

**Found by:** a model tester of the nodes, by reading. A test then showed it.

**How it showed:** The retention went from 64 hours to ten minutes in the last minute of a period. Records that arrived while the node was refiling read as expired five minutes later.

**Cause:** `refile` dated a file up to the length that it had when the round began. Blocks that were synced since then were not counted, so the file was taken to be wholly due. The date was kept, and the next round gave all its blocks a name that was due.

**Fix:** `shelf.finish` brings the listed file up to date as it stops its writes, for all its callers.

**Test:** `TestBlocksThatArriveWhileFilesAreRefiledKeepTheirRetention` in `internal/capture/store`.

**Cost:** None.

**What failed on the way:** Nothing.
