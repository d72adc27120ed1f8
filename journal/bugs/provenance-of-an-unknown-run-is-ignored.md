# The provenance of an unknown run is ignored

**Found by** a model tester who read the fix for missing runs.

**How it showed.** A restore from a run that no node knew got `agree`.

**Cause.** That refused only during a silence.

**Fix.** A run's opening snapshot with such a provenance refuses whoever is on the roll, unless the log that it names has begun to expire.

**Test.** `TestARoomsRecordsPointToARunOnNoRoll`. It failed without the fix, and the tester's script passes.

**Cost.** So does a snapshot from another cluster, until a later `--since`.
