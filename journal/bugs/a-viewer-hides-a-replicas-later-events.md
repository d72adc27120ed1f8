# A viewer hides a replica's later events

**Found by** a model tester who read the fix for missing runs.

**How it showed.** A refusal turned into `agree` when a replica that only reads joined.

**Cause.** It was taken for the heir of that origin, and its source was no longer searched.

**Fix.** An heir must have been loaded without the origin's next event.

**Test.** `TestARoomsRecordsPointToARunOnNoRoll`. It failed without the fix, and the tester's script passes.

**Cost.** None.
