# After the disks were full for one retention, a load that had fitted never fitted again

**Found by** a model tester of full disks.

**How it showed.** A load took 15 MB of disks of 32 MB. Another file filled them for one retention. Five retentions later the disks were still full, and the backlog had tripled.

**Cause.** An event is stored once only if its replicas' records reach one block. Spools are sent out of step, so each copy was stored apart. A merge joins only one period, and needs twice its bytes free.

**Fix.** On a disk with under a quarter free, each new block that is out of step is joined with the blocks of its room that have records of the same time, whatever their period. The old ones become waste, which `reclaim` frees within the reserve. See [the design](../a-full-store.md).

**Cost.** One core at most, on a crowded disk. A gathered record stays with the last copy of its event, and up to two periods more. Replicas whose records' times don't overlap, or that are over a retention apart, aren't gathered.

**Tests.** `TestABacklogThatComesOutOfStepIsStoredOnceOnACrowdedDisk` and `TestGatheringLosesNothingAndExpiresNothingEarly` in `internal/capture/store`, and `TestAClusterStaysOneSizeAndGetsOverFullDisks` in `internal/capture/node`.
