# A busy room's idle logs could outgrow a draft's 16-bit numbers

**Found by:** a model that read the store, as a lead. No tester showed it on real processes

**How it showed:** It didn't. By the code, a room that stayed busy through 65,536 replicas would have given records to the wrong log.

**Cause:** Each draft handed every log's tip on to the next, idle or not, and pieces are numbered in 16 bits.

**Fix:** In a draft of 64 pieces or more, a log that added nothing is left behind. So a draft has at most 32,767 old pieces and 32,768 new ones.

**Test:** `TestABusyRoomLeavesItsIdleLogsBehind` in `internal/capture/store` shows the growth, not the overflow.

**Cost:** None.

**What failed on the way:** Nothing.
