# A node filled its own disk, and then never expired anything

Status: fixed, with a residue

**Found by:** a model tester of the storage

**How it showed:** On a small disk all nodes ran through the reserve, failed with ENOSPC, and stayed so.

**Cause:** Free space was looked at once a second, and what was still to be written didn't count.

**Fix:** Each pack and import books all that it may come to, against the free space less the reserve and the drafts. A refusal has the drafts made into blocks and the log freed at once. A rewrite of a file books too, and may use half of the reserve.

**Test:** `TestItsOwnWritesNeverFillTheDisk` in `internal/capture/store`.

**Cost:** A nearly full disk takes less at a time, and makes smaller blocks.

**What failed on the way:** Nothing.

**Residue:** A node whose disk something else has filled completely expires nothing, and saves nothing, until some space is freed for it. It is shown by `TestOpenBugADiskThatOthersHaveFilledExpiresNothing` in `internal/capture/store`. A floor must be durable before its file goes, and whatever filled the disk would take the room of a ballast file too.
