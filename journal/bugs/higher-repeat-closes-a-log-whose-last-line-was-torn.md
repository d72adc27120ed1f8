# A repeat of a saved line closes a log whose last line was torn

Status: open

**Found by.** A model tester of the last fixes.

**How it showed.** A log had positions 1 to 9. A live `record` got line 8 again, a torn line and `end`, and then line 9 again and `end`. The log was closed, and `bisect` agreed over the torn record.

**Cause.** `feeder.reach` in `internal/cli` puts a log in doubt only at the first position that it sees. Any higher one counts as new, though the cluster has it.

**Fix.** None was tried, for lack of time.

**Test.** `TestOpenBugAHigherRepeatClosesNoLogWhoseLastLineWasTorn` in `internal/cli`, which is expected to fail.

**Cost.** None known.
