# A file from `export --until` named a skip that its source refused to judge

Status: fixed

**Found by** a model tester of the fixes to verdicts.

**How it showed.** A healthy replica's record of a late parent lay in a later gap, or past a silent end. The file named it as `skipped`.

**Cause.** The export kept only late parents that were seen to come in the same log, and left out what was missing after its bound.

**Fix.** If a lineage lacks a parent where the file would end, and may yet get it, the file holds all that follows from it.

**Test.** `TestAnExportKeepsWhatTellsASkipFromALateParent` in `internal/cli`. The find's script passes.

**Cost.** Such a file holds those logs to their ends.

**What failed on the way.** Nothing.
