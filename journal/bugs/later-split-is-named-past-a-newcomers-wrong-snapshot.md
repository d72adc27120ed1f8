# A later split was named past a newcomer's wrong snapshot

**Found by** the fault simulation's test of asking again. It was not tried on real processes.

**How it showed.** A newcomer misapplied an event on a server that was cut off, and then loaded that state on one that
answers. `bisect` named a later split, and the newcomer's once the server was back.

**Cause.** Before a log's first snapshot, a run was suspected for a split only if the snapshot had events beyond all
earlier logs, or the provenance of an unknown run.

**Fix.** A snapshot whose cut a peer had, but not its state, points to a run too.

**Test.** Seed 1000000460 of `TestSchedulesThatFailedOnce`. It failed 5 runs of 5 without the fix, and none of 10 with it.

**Cost.** While a recorder is silent, a room with such a load gets its later split only as a lead.
A newcomer that loads a sound state [still hides its first run](unlisted-newcomer-hides-an-earlier-split.md).
