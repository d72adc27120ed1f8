# Own events are ignored while the old log is open

**Found by** a model tester who read the fix for missing runs.

**How it showed.** After a move with no close to a server on no roll, `bisect` agreed.

**Cause.** Only a log with no writer counted as stopped.

**Fix.** So does one that has stood still for 10 s.

**Test.** `TestARoomsRecordsPointToARunOnNoRoll`. It failed without the fix, and the tester's script passes.

**Cost.** None.
