# A restore of a whole state with no hash passes for a healing

Status: fixed

**Found by.** The judge of real states, in the merged snapshots `a_fault_in_a_whole_board` 1109 and 1216.

**How it showed.** A log of whole states ended in a merge's restore, with no hash and no `from`. An earlier split was called healed, though the replicas ended unequal.

**Cause.** The restore was taken for a copy of whichever log had that cut, or began a lineage that nothing could be compared with. Either way the lineage before it counted as abandoned.

**Fix.** Until a record gives its hash, such a restore heals no split of the lineage that it replaces.

**Test.** `TestARestoreOfAWholeStateWithNoHashAndNoSourceHealsNothing` in `internal/lab/truth`.

**Cost.** A real resync that is recorded so heals only at that replica's next event or check.
