# A node's packs could deadlock after a reconnection

**Found by:** the fault simulation, whose seed 550021 hung in about one run of ten

**Status:** fixed

**How it showed:** A node acknowledged no more packs from anyone, and couldn't be stopped but by a kill. No release had it.

**Cause:** A store takes one sender's short packs in the order in which they were logged, and the server's queue has its own order. Across two connections of one recorder those can differ, as when a reader's wait has the newer one preferred. Each of the queue's few workers then waited for a pack that only a worker could take.

**Fix:** A pack whose sender's last one is unfinished leaves the queue for a goroutine of its own, so no worker waits for the store's order.

**Test:** `TestPacksThatWaitForTheirSendersLastHoldUpNoOthers` in `internal/capture/node`, and that seed, which then passed 80 runs of 80.
