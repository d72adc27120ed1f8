# A repeat that all replicas apply was a split after a failover

**Found by** a model tester of this round's fixes. It came with the fix that holds a repeat against abandoned lineages.

**How it showed.** One replica failed over or resynced between an event and its redelivery, which all then applied alike. `bisect` named a `duplicate`.

**Cause.** The lineage that was left had applied the event once, and counted as a witness.

**Fix.** Such a lineage speaks only against a replica that alone repeats the event.

**Test.** `TestARepeatThatAllApplyIsNoSplitAfterAResync`. The tester's script and that of the earlier fix both pass.
