# A stale peer confirms a backup's retention

**Found by** the model that fixed [a wider bug](restore-of-all-expires-by-the-backups-retention.md).

**How it shows.** The retention is lengthened while one node is down. The other two are put back from an earlier backup, and all three start. Records expire by the old retention.

**Cause,** by reading. Any peer with its own disk ends a restored node's doubt about its map.

**Fix.** The doubt ends only once the nodes that haven't vouched are no quorum. And the answer of a node in doubt lets no other expire.

**Test.** `TestAPeerThatMissedALongerRetentionEndsNoDoubt`, which failed before.

**Cost.** After two disks of three are lost at once, nothing expires until `admin confirm`.
