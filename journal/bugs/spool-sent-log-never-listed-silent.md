# An open log that came from a dead recorder's spool was never listed as silent

**Found by** a model tester of the operator's tools.

**How it showed.** Its room refused as `unflushed`, while `status` showed no silent log and `seal --silent-for` sealed none.

**Cause.** Such a run has the zero session, which nodes passed over.

**Fix.** They list it, and count its silence from when they noticed that log.

**Test.** `TestAnOpenLogFromADeadRecordersSpoolIsSilent` in `internal/capture/node`.

**Cost.** All such logs show under one recorder, `00000000`.
