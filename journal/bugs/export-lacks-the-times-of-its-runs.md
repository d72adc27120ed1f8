# An export refuses for lack of its runs' times

**Status: open.** Found by reading, and then shown by its test.

**How it shows.** An export refuses where its cluster agrees: for a `--since` between a seal and the next run, and for logs that were imported over 10 s apart. By reading, it also needs six records to age a hole beside a silent recorder.

**Cause.** The file doesn't say when runs were opened and sealed, by the nodes' clocks.

**Not fixed.** That takes new fields in the file, whose format was frozen. None was tried.

**Test.** `TestAnExportKnowsWhenItsRunsWereOpenedAndSealed`, expected to fail.
