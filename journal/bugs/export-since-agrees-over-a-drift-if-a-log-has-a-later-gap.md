# A file from `export --since` agreed over a drift if a log had a later gap

Status: fixed

**Found by** a model tester that checked clients' histories.

**How it showed.** With an `--until` before the gap, the cluster named a drift and the file agreed.

**Cause.** The export didn't go back at all if its own range lacked anything, taking the file to refuse. But the file still answers narrower ranges.

**Fix.** A silent log is surveyed as far as it goes. With a gap in the range no survey says how far is enough, so the file has all the earlier records. The survey of only the whole replicas is gone.

**Test.** `TestAnExportKeepsWhatARangeBeforeAGapRestsOn` in `internal/cli`. The find's script passes.

**Cost.** With a gap in its range, `export --since` is as large and as slow as a whole export.

**What failed on the way.** Nothing.
