# A file from `export --since` refused a room with a replica that was behind the bound

Status: fixed

**Found by** a model tester that checked clients' histories.

**How it showed.** The cluster agreed and listed the replica as behind. The file refused as `earlier`.

**Cause.** The other logs began past that replica's end, so nothing matched, and the survey didn't ask.

**Fix.** The survey notes a lineage in use that has no match, and the export goes back until it has one.

**Test.** `TestAnExportReachesBackToAReplicaThatIsBehindItsBound` in `internal/cli`. The find's script passes.

**Cost.** The file reaches back to where that replica stopped.

**What failed on the way.** Nothing.
