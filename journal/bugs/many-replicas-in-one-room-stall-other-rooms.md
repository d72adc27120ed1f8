# Thousands of replicas of one room stalled other rooms

**Found by:** model testers of bad input and of the product's edges

**How it showed:** Opening 20,000 logs of one room never ended, and other servers' new logs waited 30 s.

**Cause:** For each log, a node described the whole room and kept one replica. For each run, it checked every tip of the room.

**Fix:** `Store.Log` reads one replica's runs. In a room of 64 runs or more a tip is checked when it is next used. Searches for a replica are binary.

**Test:** `TestAClaimCostsNoMoreInACrowdedRoom` in `internal/capture/node`. `TestATipOfACrowdedRoomIsCheckedToo`, in the store, guards the lazier check.

**Cost:** None.

**What failed on the way:** Nothing.
