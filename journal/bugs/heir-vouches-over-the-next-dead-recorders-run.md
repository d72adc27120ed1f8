# After two kills a log passed for up to date without the second recorder's run

Status: fixed

**Found by** the fault simulation: aimed schedule 109103733 failed 14 runs of 15.

**How it showed.** A server was killed twice while its room's nodes were out of reach. As they came back, a verdict covered its log up to 27, though 69 had been accepted over 10 s before.

**Cause.** The third recorder sends a log's runs in turn. It ended the first, and vouched for the log, before the nodes had heard of the second. Only a run of its own host claimed the log before the one in front of it ended.

**Fix.** A dead recorder's run does so too.

**Test.** The schedule, in `TestSchedulesThatFailedOnce` of `internal/lab/faultsim`. It then failed 0 runs of 15.

**Cost.** One more opening for each such run.
