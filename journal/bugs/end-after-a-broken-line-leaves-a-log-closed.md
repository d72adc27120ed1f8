# A log whose only new record was a broken line stayed closed

Status: a stated limit

**Found by** a model tester that read the code, as a lead.

**How it showed.** Live input closed a log, had a line that named no log, and ended that log again. The log read as closed and whole, though the broken line may have been its record.

**Cause.** An `end` line for a log in doubt did nothing. That leaves an open log open, but also a closed one closed.

**Fix.** It opens the log and leaves it unclosed. The logs that were closed soundly since the broken line are remembered, so that a second `end` doesn't reopen them.

**Test.** `TestLiveInputThatMayHaveLostALineReopensAClosedLog` in `internal/cli`.

**Cost.** After a broken line, `record` keeps the names of up to 65,536 closed logs.

**Residue.** A closed log that no later line names. The broken line may be any closed log's in the cluster, or none's, and the input is the same.

**Two pasts.** The residue is undecidable: `TestRecordCannotTellWhoseABrokenLineWas` in `internal/cli`. To refuse both would take every closed room of the cluster, for good.

**The ruling.** `record` names the line and exits 2, the log stays closed, and `bisect` names the ends that it compared: `TestABrokenLineThatNamesNoLogFailsRecordAndLeavesClosedLogsAsTheyEnded` in `internal/cli`.
