# A replica that moved after a gap keeps its room listed as unwatched

Status: fixed

**Found by.** A model tester of the sweeper's fixes.

**How it showed.** The room stayed under `failing`, though the heir had a cut and was compared.

**Cause.** [A fix](one-lost-line-silently-ends-the-watch-on-a-replica.md) took every lineage in use, and a restore from a place after a gap doesn't end one.

**Fix.** A log that has ended doesn't count once a restore names its last record.

**Test.** `TestAReplicaThatHasMovedSinceItsGapIsNotListed` in `internal/debug/verdict`.

**Cost.** None known.
