# One deploy swamped the sweeper

**Found by** a model tester of stalls.

**How it showed.** After one replica reloaded in each of 80 rooms, the sweeper took a whole core and 2.2 GB, and listed splits late.

**Cause.** A match needs all lanes, and one that had stopped was kept for 16,384 events. Each listing judged all that waited.

**Fix.** Once over 1,024 steps wait, a replaced life is ended after 64 events.

**Test.** `TestReplicasThatGoOnMatchWithoutALifeThatWasReplaced`. It fails without the change. The tester's script passes.

**Cost and what is left.** A log that stays silent is still waited for, but [no longer a closed one](closed-log-holds-back-its-rooms-sweep.md). Many loads that migrate are still judged pair by pair: that was profiled, and not mended.
