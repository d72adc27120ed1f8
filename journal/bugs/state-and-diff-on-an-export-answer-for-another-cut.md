# `state --at` and `diff --at` on an `export --until` answered for another cut

Status: fixed

**Found by** a model tester that checked clients' histories.

**How it showed.** A replica got an event of the cut only with a later resync. The cluster printed its key, and the file didn't.

**Cause.** The readers went on to the log's end for such a snapshot, and the export didn't keep it.

**Fix.** Both ask `scope.Range.Completing` for the first restore that gave the log the rest.

**Test.** `TestAnExportKeepsTheSnapshotThatBroughtTheRestOfItsCut` in `internal/cli`. The find's script passes.

**Cost.** The file holds that log through the restore.

**What failed on the way.** Nothing.
