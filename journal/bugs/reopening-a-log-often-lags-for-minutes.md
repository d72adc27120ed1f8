# A log that was opened often fell minutes behind

Status: fixed in part; the rest is open

**Found by** a model tester of the clients.

**How it showed.** A replica loaded and unloaded a room 20 times a second. After 60 s, 320 of 600 records were saved, and the longest wait was 44 s.

**Cause.** A log's runs go one at a time, each with two openings and two declarations. For each of those every candidate sent all the log's runs.

**Fix.** A declaration gets only its own run back. A run that waits behind its own recorder's last one, which went past all earlier records, is opened from that alone, and writes a checkpoint for the next. The script's longest wait is now 0.1 s.

A dead recorder's queued runs were at first left out of that. With 6,000 runs in the log, 223 of them held up the next record for over four minutes. They now take the short way too.

A run with automatic positions now opens by [riders](../openings.md), and in a log of over 16 runs each home looks only at the last. A coordinator asks for no more either, so the same holds by number, with a registry and behind an unclosed run.

**Test.** `TestAnOpeningCostsNothingByTheLogsRuns`, `TestAnOpeningLooksOnlyAtTheLastOfManyRuns`, `TestADeadRecordersRunsCostNoMoreForTheirNumber`, `TestRunsThatWaitInLineCostNoMoreForTheirNumber` and `TestARunThatWaitsBehindOneThatFillsAGapIsStillCompared` in `internal/capture/node`.

**Cost.** An opening that gives saved positions again, or follows over four runs with no records, and any head, still costs by the log's runs: with 6,000 of them an opening took 0.7 s on a busy machine, so it passes 10 s at some 80,000 within the retention. A run that never closed stays for good, since its recorder may still bring records, and nodes acknowledge whatever comes. Ending both takes a stored summary of a log's older runs, which is a new format, and was not tried.

**Given up: forgetting runs that never closed.** A trial had a recorder declare each run that it ends unclosed as `Abandoned`, also from a dead one's spool, and the nodes forget those like closed ones. Ten such runs then went, and the recorder's tests and the quick share of the fault simulation passed. But `record` could no longer exit while the nodes were out of reach, though all was saved. Sealed runs, and those whose spools never come, would still have stayed. That is worse than some hundred bytes for each restart, so the trial was undone. Declaring only if a node answers at once would avoid the wait, and was not built.

**Given up: forgetting sealed runs.** A sealed run with automatic positions changes no answer once it lies before the log's oldest, and nodes refuse its tail with or without its claim. But letting `Past.Covers` take it left the log of a trial with all its runs, since `StubClaim` waits for every run to close. A run by number can't go at all: with no claim, its records past the floor would be refused, where today they are saved.

**What failed on the way.** At first any run in a queue took the short way. Behind one that had filled a gap it would not have seen the later records, and not been compared with them.

**Expected to fail.** `TestOpenBugRunsThatNeverClosedAreKeptForGood` in `internal/capture/node`.
