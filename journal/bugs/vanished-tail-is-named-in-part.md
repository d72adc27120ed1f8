# A refusal named only part of an unsaved tail that vanished under it

Status: fixed

**Found by** [the independent check](../independent-check.md#with-a-zone-down-and-seals-by-the-nodes), in one query.

**How it showed.** One zone was alone with the recorders, and then lost its disks. A `bisect` under way refused with `lacks positions 61-70 (unflushed)`, though all from 61 on was unsaved.

**Cause.** A head includes unsaved records, and this one ended at 70. By the time of the read the log ended at 60. A failed read names only what it asked for, and that became the refusal.

**Rule.** A try that lacks as unflushed what its own head had is overtaken, like one that retention outran. `scope.Read` begins it again with a new head, for every command that has printed nothing yet. Widening the range in `succession.Plan` was rejected: a read doesn't know whether the question has an end. A tail that vanishes under the last of the eight tries is still named in part.

**Test.** `TestAVerdictWhoseUnsavedTailGoesWithItsNodeNamesAllThatIsUnsaved`. Without the rule it gives the very words of that refusal.
