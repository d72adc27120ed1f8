# A log that was opened often fell minutes behind

Status: fixed, with a residue

**Found by** a model tester of the clients.

**How it showed.** A replica loaded and unloaded a room 20 times a second. After 60 s, 320 of 600 records were saved, and the longest wait was 44 s.

**Cause.** A log's runs go one at a time, each with two openings and two declarations. For each of those every candidate sent all the log's runs.

**Fix.** A declaration gets only its own run back. A run that waits behind its own recorder's last one, which went past all earlier records, is opened from that alone, and writes a checkpoint for the next. The script's longest wait is now 0.1 s.

**Test.** `TestRunsThatWaitInLineCostNoMoreForTheirNumber` and `TestARunThatWaitsBehindOneThatFillsAGapIsStillCompared` in `internal/capture/node`.

**Cost.** An opening with no queue before it, and any head, still costs by the log's runs.

**What failed on the way.** At first any run in a queue took the short way. Behind one that had filled a gap it would not have seen the later records, and not been compared with them.

**Expected to fail.** `TestOpenBugAnOpeningCostsByTheLogsRuns` in `internal/capture/node`.
