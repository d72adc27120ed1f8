# A repeat of a saved line closes a log whose last line was torn

Status: fixed

**Found by.** A model tester of the last fixes.

**How it showed.** A log had positions 1 to 9. A live `record` got line 8 again, a torn line and `end`, and then line 9 again and `end`. The log was closed, and `bisect` agreed over the torn record.

**Cause.** `feeder.reach` in `internal/cli` put a log in doubt only at the first position that it saw. Any higher one counted as new, though the cluster had it.

**Fix.** Only the recorder ends a log's doubt, since only it knows which positions are saved. The feeder passes the doubt on at every position that comes during one.

**Test.** `TestOnlyAPositionPastTheSavedOnesEndsTheDoubtOfATornLine` in `internal/cli`.

**Cost.** None known.
