# A run that took itself for the first was refused once its restore expired

**Found by** a model tester that checked clients' histories.

**How it showed.** A replica moved from a server that no node had heard of. Once the second run's restore had expired, the sound room was refused as `expired` for good.

**Cause.** A recorder noted its run's first restore only if there were records before the run, since a first run never moves. This one only believed that it was the first.

**Fix.** Every run notes it.

**Test.** `TestARunThatTookItselfForTheFirstKeepsItsRestore` in `internal/capture/node`.

**Cost.** One more declaration for a log's first run, if it has a restore.
