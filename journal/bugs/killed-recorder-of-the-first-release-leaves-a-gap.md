# A killed Go recorder of the first release leaves its logs unclosed, though its spool is sent

Status: a limit

**Found by:** a model tester

**How it showed:** After the upgrade a log with automatic positions has a gap of one position behind that run.

**Cause:** A spool of version 1 doesn't say how its run ended.

**Why the refusal is right:** In that release `Recorder.Stop`, for a server that had missed events, wrote just what a kill leaves: `wordClosed` at zero, and no flag. So one file stands for a whole run and for one with a hole at its end, and taking it for whole would give verdicts over the second. Close such recorders before the upgrade, or seal their logs after it.

**Test:** `TestASpoolOfVersion1` in `recorder` wants the log unclosed. The refusal says that its end is unknown, which is true of both pasts.

**Two pasts:** `TestTheFirstReleaseSpoolsAKillAndAMissedEventAlike` in `internal/lab/upgrade` runs that release, and finds the two files equal byte for byte.
