# A stale peer confirms a backup's retention

**Status: open.** Found by the model that fixed [a wider bug](restore-of-all-expires-by-the-backups-retention.md).

**How it shows.** The retention is lengthened while one node is down. The other two are put back from an earlier backup, and all three start. Records expire by the old retention.

**Cause,** by reading. Any peer with its own disk ends a restored node's doubt about its map.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/capture/node -run 'TestAPeerThatMissedALongerRetentionEndsNoDoubt'`
