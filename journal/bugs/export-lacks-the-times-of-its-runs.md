# An export refused for lack of its runs' times

**Found by.** Reading, and then shown by its test.

**How it showed.** An export refused where its cluster agreed: for a `--since` between a seal and the next run, and for logs that were imported over 10 s apart. By reading, it also needed six records to age a hole beside a silent recorder.

**Cause.** The file didn't say when runs were opened and sealed, by the nodes' clocks.

**Fix.** The manifest has each log's `opened`, `last_sealed` and `spans`. An older file lacks them, and refuses as before.

**Test.** `TestAnExportKnowsWhenItsRunsWereOpenedAndSealed`, which failed without the fix.
