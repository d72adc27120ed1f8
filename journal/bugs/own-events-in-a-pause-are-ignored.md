# Own events in a pause are ignored

**Found by** a model tester who read the fix for missing runs.

**How it showed.** A replica came back from a server on no roll, and the room agreed over its split.

**Cause.** Its own events were sought only past its log's end.

**Fix.** A run's opening snapshot that adds events of its own origin is a trace too.

**Test.** `TestARoomsRecordsPointToARunOnNoRoll`. It failed without the fix, and the tester's script passes.

**Cost.** A host that applies its edits on their echo, and reloads before one, may be refused likewise.
