# A run that arrived during a query crashed it

Status: fixed

**Found by** the fault simulation: schedule 323000327 failed 17 runs of 20, and 6 of 10 on 9d1693f.

**How it showed.** The debugger dereferenced nil as it read a restore.

**Cause.** The record at a position that the head listed as a restore was an event. Reads aren't pinned to their head, and in that schedule an unheard run arrives and moves the later ones.

**Fix.** That counts as a read that doesn't bear out the head. If the log has been rearranged the query begins again, and otherwise it refuses as `chain`.

**Test.** The schedule, in `TestSchedulesThatFailedOnce` of `internal/lab/faultsim`. It then failed 0 runs of 20.

**Cost.** None.
