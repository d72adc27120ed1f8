# `verify` passed a node whose index's files had been deleted

Status: fixed

**Found by:** a model tester of the nodes and the operator's tools

**How it showed:** It exited 0, and the next start found the index lost.

**Cause:** Every missing table was taken for one that had just been compacted, and a missing manifest for one that had just been replaced.

**Fix:** A table counts as lost if the index still lists it, and a manifest if it is still missing a second later. The node then builds its index again, as for rot.

**Test:** `TestAScrubMissesNoFileOfTheIndex` in `internal/capture/store`.

**Cost:** None.

**What failed on the way:** Nothing.
