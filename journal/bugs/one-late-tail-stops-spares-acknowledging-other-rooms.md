# One late tail stopped spares acknowledging other rooms

**Found by.** A model tester of the fixes to the store.

**How it showed.** With a room's three homes dead among six nodes, 4 to 7 of its recorder's 20 other rooms got no acknowledgement.

**Cause.** [An earlier fix](spares-acknowledge-a-tail-that-has-expired.md) failed the whole pack when no home took a late tail, since a reply could only acknowledge or refuse a run.

**Fix.** A reply lists the spans that it withholds, and the recorder sends those again.

**Test.** `TestALateTailThatNoHomeTakesHoldsUpNoOtherRoom`, which failed without the fix. The tester's script was lost, and so wasn't rerun.

**Cost.** A recorder of an earlier release wouldn't read that list, so its whole pack still waits for a home.
