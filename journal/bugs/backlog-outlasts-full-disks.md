# A backlog outlasts full disks by six retentions (open)

**Found by** `TestAClusterStaysOneSizeAndGetsOverFullDisks`, in one of two runs under the race detector, and in 6 of 24 with `-cpu 1`.

**How it shows.** The disks were full for one retention. Six retentions after they had room again, 466 to 912 records waited in the spools, where the test allows 30. The node's size was steady, and the acknowledged records that the test reads back were all there.

**Cause.** Not traced, and no fix has been tried. Nor is it known whether the backlog would have ended.

**Test.** That soak, in `internal/capture/node`. A run that ends with such a backlog is marked as expected to fail, and leaves out its last check of size. Any other run checks all.
