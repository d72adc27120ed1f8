# With two copies, one dead node stopped rooms while another filled

**Found by:** a model tester of the operator's tools

**How it showed:** Rooms whose homes were the dead node and the new one were `unavailable`.

**Cause:** A poll went beyond the candidates only after most homes had answered, which with two is both.

**Fix:** As for [an old cluster file](old-cluster-file-misses-live-node.md).

**Test:** `TestOneOfTwoHomesMayDieWhileTheOtherFills` in `internal/capture/node`.

**Cost:** None.

**What failed on the way:** Nothing.
