# The last check fails a room whose split has healed

**Found by.** The model that fixed the ranges, in a generated room. The check that it broke was new that day.

**How it showed.** A whole state's split healed after one replica had stopped. `bisect` exited 2, saying that the last records differ and no split accounts for that.

**Cause.** The new last check compared two replicas' hashes at the events that both have, which lay between the split and its healing.

**Fix.** Where any split is known, hashes are compared only between replicas that have the same events.

**Test.** `TestAReplicaThatStoppedBeforeASplitHealedContradictsNothing` in `internal/debug/verdict`. The test fails without the fix.

**Cost.** In such a room the last check sees only keys.
